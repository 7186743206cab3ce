# UO8. One lost segment stopped every later backup

An independent test of the operator's tools found it.

**How it showed.** The bucket lost a segment's body that no backup had. Every backup then failed at that segment, so no later result could be backed up, even once the lost ones had expired.

**Cause.** A backup is a chain of whole segments. An expiry replaces a body's names and rows by their hashes, but its first part, the list of the outcomes, stays for good. The header's hash of the body covers that list and those hashes.

| Option | Obstacle |
|---|---|
| Make the expired form from the header, or from the database | It needs the list and the hash of each deleted part, which only the lost body had |
| Leave the segment out | A store's index stops at a gap, so the restored cluster would accept nothing |
| Keep the header alone, as a new form of segment | Every reader of segments would have to know it, and the lost results' IDs would be free again |

**Fix.** A backup takes what the ledger still has: the heading, the IDs and the counts. It keeps those as a stub, which the cold tier already makes of them. A restore gives either kind of storage just that,
so the new cluster is as the old one was, and no gateway or audit meets anything new. The IDs stay spent, and their reads get 503.
Until the segment expires, `backup` writes all else and exits 1, and `restore` needs `--accept-loss`. On PostgreSQL `fsck` [names it for good](GX2-an-expired-loss-stays-in-the-status.md). Each update asks for the body again.

**Test.** `TestABackupNeedsNoBodyWhoseResultsHaveExpired`, `TestABackupGoesOnPastALostBody`, `TestColdTier`'s "a backup goes on past a lost pack", and on real processes `TestAClusterOutlivesItsLostSegments`.

**Cost.** On PostgreSQL each such segment takes one scan of the index, and the counts of one that had been thinned are not restored.
Release 0.2.0 can't read such a backup. A cluster that is restored from it is not `redundant`: on the built-in stores until the segment expires, and on PostgreSQL from its first read on.

**What is left.** On PostgreSQL a header is an object of its own, and its loss still stops the backup. The database has only the header's hash and its leaf, and without the header nothing names the body.
To keep each header there too needs a new column that 0.2.0 would not fill. `TestABackupGoesOnPastALostHeader` is expected to fail.

**Fixed in 0.3.0**, by [one record of a loss](../../one-record-of-a-loss.md). The database has a copy of each header, which a backup puts back. The test passes, and the backup then lacks nothing.
