# EXT11. `restore` said that the IDs which it had kept were free

**Found by** an independent test of 0.3.0 on PostgreSQL and S3.

**How it showed.** `restore --accept-loss` kept the bucket's later results, and said that they were undone, and their IDs free.

**Cause.** It printed the built-in stores' notes for both kinds of storage.

**Fix.** It reads the head that the storage has reached, and says what was kept.

**Test.** `TestARestoreSaysWhatTheBucketHasKept`, which failed before.

**Cost.** None.
