# A second `restore`, of an older backup, dropped accepted requests

**How it showed.** After a move to PostgreSQL, the same command was run with an older backup that had the same head. It succeeded, and a request that had its 202 became a 404.

**Cause.** The requests and the active versions that a restore had brought did not count as something to lose.

**Fix.** The database keeps the backup's place in its cluster's history, which is the incarnation and the count of confirmed changes, and takes only a backup that includes it. The backups' times would have trusted a clock.

**Test.** `TestExternalStorage/the_stores_run_from_another_folder`, in `test`.

**Cost.** A backup of another cluster or incarnation now needs an empty database, if one was loaded before.

**Since then.** The move in place is gone. A restore into a new cluster asks the old one whether the backup is its last, and `test/storage` tests that. See [one-history.md](../../one-history.md).
