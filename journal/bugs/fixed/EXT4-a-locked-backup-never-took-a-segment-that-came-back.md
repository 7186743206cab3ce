# EXT4. A locked backup never took a segment that came back

**Found by** an independent test of external storage.

**How it showed.** A segment was given up, and later put back. The cluster served it, every update exited 0, and after a restore its results answered 410.

**Cause.** An update asked again only for a lost segment that had not been given up. It did not ask at all for one that had had an erased tenant's rows.

**Fix.** Each run, each of a follower's checks and each renewal of a lock asks again. If the segment has IDs that its remains lacked, the backup's index is built again.

**Test.** `takes a segment that has come back`, in `TestALockedBackup`.

**Cost.** A call to the cluster for each segment that was given up, at those times.
