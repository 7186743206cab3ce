# EX1. A database from before the migration freed every old ID

An independent test of external storage found it.

**How it showed.** After `store go-on` on a database from before `store migrate`, every result of 0.1.0 got 404, and its ID took a second outcome.

**Cause.** The go-on believed the database's index, which had plain IDs. The bucket's keyring said that all were hashed, so no gateway looked for them. `restore` over such a database did the same.

**Fix.** Both now find the rows that look plain, read those segments, and index the twins. They drop the plain open requests that the twins decided, and rewrite the tables. They refuse if the twin is missing or still plain. Running `store go-on` mends a cluster that had this bug. [The design](../../old-databases.md) has the options.

**Test.** `TestADatabaseFromBeforeTheMigrationFreesNoID` and `TestGoOnIndexesNoPlainIDThatNobodyWouldLookFor`.

**Cost.** One more scan of the index in each go-on, if the cluster ever ran 0.1.0.
