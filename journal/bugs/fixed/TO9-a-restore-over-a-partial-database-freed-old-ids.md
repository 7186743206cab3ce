# TO9. A restore over a partly restored database freed old IDs

An independent test of the operator's tools found it.

**How it showed.** A dump had brought no rows of `outcomes`. After `restore`, earlier results got 404, and their IDs took second outcomes.

**Cause.** It indexed only the segments past the database's head. The table then had rows, so the nodes no longer refused it.

**Fix.** A restore now forgets the log of the database, and writes all of the backup again ([the design](../../old-databases.md#a-restore)).

**Test.** `TestARestorePutsBackWhatTheStorageLacks`.

**Cost.** A second restore takes as long as the first.
