# After `go-on` on an empty database, no checkpoint came until the whole log had been hashed

**How it showed.** An independent review found it by reading. `go-on` succeeded, and a gateway then had to hash the whole log before it could give a checkpoint or an inclusion file. Since the fix for X1 that reads no segment, but it still took several transactions for every 32 of them, one after another.

**Cause.** The hashes of the log's subtrees are cached in the database, and `go-on` did not make them again.

**Fix.** `go-on` and `restore` compute them as they index the segments, and save each in the transaction of its last segment (`translog.Subtrees`). A subtree that begins before the first segment that they index, or that has a leaf whose card could not be read, is still left for a gateway.

**Test.** `TestGoOnLeavesNoSubtreeForAGatewayToHash`, in `internal/storage/store/external`.

**Cost.** One more hash for each segment, and one more row for every 16.
