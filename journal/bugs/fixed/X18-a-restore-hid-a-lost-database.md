# `restore` into an emptied database hid what the cluster had accepted since

**How it showed.** It was found while fixing U2. A cluster moved to PostgreSQL, accepted a request, and lost its database. The same `restore` then succeeded with no `--accept-loss`, and its new incarnation hid the loss from the gateways.

**Cause.** `restore` looked only at the database, and not at the bucket.

**Fix.** It refuses if the bucket has marked a change that the database lacks, or a head that the backup lacks. `store go-on --accept-loss` is the way on. Also, a failed read of the database's state no longer counts as an empty database when tables are made or migrated.

**Test.** `TestARestoreHidesNoLossOfTheDatabases`, in `internal/storage/store/external`. The failed read has no test.

**Cost.** None.
