# EXT2. An interrupted restore spoiled the next one's `--as-of`

**Found by** an independent test of 0.3.0 on PostgreSQL and S3.

**How it showed.** A restore was interrupted, and run again with a time from before an intruder. It exited 0, and a tenant that the intruder had erased stayed erased.

**Cause.** The first run had put its keyring in the bucket and the database, and a load gives up nothing that those have.

**Fix.** A load notes its source in the bucket, so emptying the database does not hide it. An earlier backup, or another cluster's, is then refused.
A cluster's own backup with no `--as-of` is not, since it is meant to keep what the bucket has, and the cluster has no other bucket to go to.

**Test.** `TestARestoreIsFollowedByNoEarlierBackup`, which failed before. The built-in stores move a first run's data aside, so they had no such fault.

**Cost.** The operator lays out one more cluster.
