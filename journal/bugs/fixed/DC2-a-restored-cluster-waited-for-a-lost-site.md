# DC2. A restored cluster waited for a lost site, if a tenant had been erased since the backup

An independent test of the core found this in [YO8](YO8-the-wait-skipped-a-gateway-that-remembered.md)'s fix, which no release had.

**How it showed.** The cluster was restored and started without one gateway and one scheduler. No scheduler stood for election, and every request was answered busy until those two were revoked.

**Cause.** Once an incarnation has a segment, nodes with empty disks wait for the whole roster. The scheduler logged the erasure again before its own wait had ended, and so made that first segment itself.

**Fix.** A scheduler starts nothing that adds to the log until it is a witness: erasures, the notices of switches, and expiry. Counting only the segments that have outcomes would also have worked. But more snapshots would then hide a node that remembers.

**Test.** `TestARestoredClusterDoesWithoutALostSiteThoughATenantWasErasedSince`, in `test/storage`.

**Cost.** While the schedulers wait, nothing expires, and a restored tenant's key is not destroyed again. Its token is refused all the same. An operator who erases a tenant before any scheduler has started still makes the first segment.
