# EX6. A plain segment of 0.1.0 stayed in the bucket

An independent test of external storage found it.

**How it showed.** After the migration and an erasure, an object under `segments/` still showed a request's ID.

**Cause.** Release 0.1.0 wrote each segment whole before its commit, and left those that lost. The migration visited only the marked ones.

**Fix.** The migration lists `segments/`, and deletes each plain one that is not marked. If the keys may not delete there, it empties it. A cluster that has migrated already must run `store migrate` again.

**Test.** `TestTheMigrationLeavesNoRivalInTheClear`.

**Cost.** One listing of the segments in each migration.
