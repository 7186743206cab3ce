# SS8. An old disk kept stubs of a pack that was given up

**Found by** `TestColdTier`'s random history.

**How it showed.** After a restore, a store with an old disk gave a segment without rows that the cluster had kept.

**Cause.** A restore may divide the segments into other packs than before. The undone history had thinned the earlier packs, and the old disk's stubs still led there.

**Fix.** A restore puts back what any pack of its segments has lost. We first set aside only the stubs of a pack that also had undone segments. The random histories still failed, in 6 runs of 14.

**Test.** `TestARestoreRefillsThePacksThatAnOldDiskLeadsTo`. Those histories then passed in 22 runs of 22.

**Cost.** A restore makes one listing for each pack.

**What is left.** A restore that can't reach the bucket refills nothing. The store then mends such a segment from its peers, once it has met it.
