# XS4. A restore undid the migration in the bucket

It was found by reading, while the bugs of old databases were fixed.

**How it showed.** A backup from between the first keyring and the end of `store migrate` was restored beside the migrated bucket. The segments were plain again, and their IDs free.

**Cause.** `restore` wrote the backup's segments over the bucket's, and kept the bucket's later keyring.

**Fix.** It keeps the bucket's twin, and thins whatever it writes by that keyring.

**Test.** `TestABackupFromBeforeTheMigrationFreesNoID`.

**Cost.** None.
