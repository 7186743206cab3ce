# `restore` and `fsck` needed memory for every result ever stored

**How it showed.** The heap grew by 35 bytes for each result, which is 36 GiB after a year at three million a day.

**Cause.** The search for second outcomes kept every request's hash in one map. Finding the last segment also listed every segment's path.

**Fix.** A restore leaves that search out, since the chain shows that the segments are those that were committed. `fsck` makes one pass for each share of the hashes, of 33 million at most. Only the last folder of segments is listed.

**Test.** `TestARestoreNeedsNoMemoryForEachResult` in `internal/storage/store/builtin/backup`, and `TestASecondOutcomeIsFoundInAnyShareOfTheHashes` in `archive`.

**Cost.** `fsck` reads the segments at least twice, and 34 times after such a year.
