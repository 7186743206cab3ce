# S50. A move that ended among the configurations could not be finished, and a second one lost results

**How it showed.** An independent tester killed the move to external storage after it had changed one gateway's configuration, and before the operator's. A gateway's folder that had been taken to its host had the same effect. The first gateway then confirmed a result on PostgreSQL. The same move was now refused, with the advice to use an empty database. That second move passed with no `--accept-loss`, and the result became a 404. `backup` also passed, from the sealed stores, without the result.

**Cause.** A rerun did not know how far the first run had come. It took sealed stores for proof that nothing had been confirmed since the backup, and loaded the backup again.

**Fix.** The stores say whether they are sealed. If they are, the move loads nothing: the database and the bucket must show a finished load of that backup, and then only the configurations are changed. A move with `--accept-loss` has no seal, and takes a gateway's changed configuration as the same sign. A gateway that is on other storage makes the move refuse, unless it has `--accept-loss`. Every gateway's configuration is read before anything is loaded. `backup` of sealed stores writes the backup, and then fails with a line that says what it lacks.

The seal did not name its destination until [G42](G42-a-move-takes-an-abandoned-database.md) was fixed. A URL is a poor name for a database, since it changes with the password or the host.

**Test.** "a move ends among the configurations", in `TestExternalStorage`.

**Fixes that failed.** None.

**Cost.** The stores' answer to the seal has changed, so the command and the stores must be of one version. `backup` of sealed stores exits with 1.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
