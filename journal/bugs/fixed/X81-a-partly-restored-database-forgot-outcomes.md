# X81. A database that was partly restored took finished IDs for free

An independent tester suspected this bug.

**How it showed.** With its state but without the table of outcomes, as after a `pg_restore` that failed halfway, a database served, and `store go-on` passed it. Finished requests were absent.

**Cause.** Both compared only the head with the bucket.

**Fix.** `store go-on` refuses unless the database has outcomes of every segment up to its head. On an empty database it indexes them all from the bucket. A gateway that meets a new server refuses a log with no outcomes at all. Single rows that someone has deleted are found only by `fsck`.

**Test.** `TestADatabaseThatWasPartlyRestoredIsRefused`, in `internal/storage/store/external`.

**Cost.** A go-on reads the table of outcomes once, while the database is closed.
