# G42. A move takes an abandoned database for the one in use

An independent tester found it while trying to break the fix for [S50](S50-a-half-finished-move.md).

**How it showed.** A first move loaded its backup, and failed because the store had stopped. A second move, to another database and bucket, passed, and a result was confirmed there. The first move was then run again from an earlier copy of the operator's folder. It passed with no `--accept-loss`, and a gateway from that copy answered 404 for the result. If the first database had never been loaded, the move was refused.

**Cause.** The seal does not name its destination, so any finished load of the same backup is taken for the one that the stores were sealed for.

**Fix.** The database and the bucket each get a random name at their first load, and the seal holds both. A move that finds the stores sealed goes on only with storage of that name. The database serves nobody until the seal has been committed, so one that was abandoned never does.

A name for each load, as was first suggested, would let a second run rename the storage for which the first is about to seal the stores.

**Test.** "two databases hold the backup", in `TestExternalStorage`. It also tries the right database with the wrong bucket.

**Cost.** The seal, the stores' state and the database's state have a new field each, and the bucket has an object called `name`. The command and the stores must be of one version. A copy of both the database and the bucket has the same name as they do.

**Since then.** The move in place is gone, with this fix and most of its tests. See [one-history.md](../../one-history.md).
