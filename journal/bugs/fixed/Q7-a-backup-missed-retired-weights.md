# Q7. A backup that a retirement overtook failed, or lacked weights

**How it showed.** In `test/promises/together.py --external --retention 0 --seed 5`, a backup exited 1 with "not found". A test of that race found a worse case: the backup succeeded, and had the version but not its weights.

**Cause.** A backup reads the ledger, and then the models' files, which nothing deleted before `model retire`. On S3 it learns of those by listing the bucket, so one that has gone is not missed.

**Fix.** On PostgreSQL it reads the catalog again after the files, and starts again if weights were deleted meanwhile. On both kinds of storage the models are now copied before the log, and a missing one starts the backup again, as a job's piece does.

**Test.** `TestABackupThatARetirementOvertakesHasThatRetirement`, on PostgreSQL and S3 only.
