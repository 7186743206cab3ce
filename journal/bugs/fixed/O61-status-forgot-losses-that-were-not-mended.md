# O61. `status` said redundant while a loss that had been found was not mended

An independent tester found three ways around the fix for [O10](O10-status-hid-what-the-bucket-had-lost.md).

**How it showed.** Of two lost segments, only one was named and put back. `store go-on` was run beside a lost segment in the middle of the log. `fsck` found that an inactive version's card was missing. Each time `status` then said redundant.

**Cause.** The state kept one name, and every repair cleared it. `fsck` stopped at the first lost segment. A missing file was never reported, since a caller may ask for any version.

**Fix.** The state keeps each name until the object is seen to be back, or to be no part of the log or of a published version. It has room for 16. If more are found, `status` says so until `fsck` finds no damage in the log. `fsck` goes on below a lost segment. A missing file is reported if its version is published, and so is a segment with a sound checksum and the wrong hash.

**Test.** The last four of `losses_test.go`, in `internal/storage/store/external`.

**Cost.** While objects are lost, the state is up to 2 KiB larger, and a search reads each of them. A gateway reports one missing file every 3 s at most. A loss that an earlier build had named must be found again, as must one whose report could not be committed.
