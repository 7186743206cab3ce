# TO2. A restore did not put back what the bucket had lost

An independent test of the operator's tools found it.

**How it showed.** `restore` exited 0, and a lost segment stayed lost. With an emptied bucket, it and `store go-on` each sent the operator to the other.

**Cause.** It wrote only the segments past the database's head.

**Fix.** A restore now forgets the log of the database, and writes all of the backup again ([the design](../../old-databases.md#a-restore)).

**Test.** `TestARestorePutsBackWhatTheStorageLacks` and `TestAnInterruptedRestoreGoesOnWhereItStopped`.

**Cost.** A second restore takes as long as the first.
