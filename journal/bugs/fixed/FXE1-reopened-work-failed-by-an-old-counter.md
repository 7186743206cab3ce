# FXE1. A go-on failed reopened work at once, by an old database's served time

**Found by** an independent test of the [copies of open work](../../copies-of-open-work.md), before their release.

**How it showed.** A cluster lost its database, went on in an empty one or was restored, and accepted work. The operator then put in an earlier copy of the database, and went on again.
The open request and the open job's lines failed at once, with "no proof was made within forty deadlines". Their IDs were spent.

**Cause.** Work is stamped with the served time at which it fails, and that counter begins again in an empty database. The go-on opened the work beside the old database's higher counter. Only a restore reset it.

**Fix.** The last step of every repair resets the counter. The first scheduler then takes it from the earliest stamp, as after a restore.

**Test.** `TestReopenedWorkDoesNotExpireByAnOldDatabasesServedTime` failed before the fix.

**Cost.** After a go-on, a request that can't be proved has its forty deadlines again.
