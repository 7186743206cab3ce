# FXA3. A finished restore still spoiled the next one's `--as-of`

**Found by** an independent test of the fix of [EXT2](EXT2-an-interrupted-restore-spoiled-the-next.md). 0.3.0 has it too.

**How it showed.** The latest backup was restored to its end, the database was emptied, and an earlier one was restored. An intruder's erasure stayed.

**Cause.** The first fix removed the note of a restore's source when the restore had finished.

**Fix.** The note stays. A cluster's own backups may follow any other cluster's.

**Test.** `TestARestoreIsFollowedByNoEarlierBackup`. The finder's script failed before, and passes.

**Cost.** One small object in the bucket.
