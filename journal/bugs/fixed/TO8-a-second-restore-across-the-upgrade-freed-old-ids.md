# TO8. A second restore across the upgrade freed every old ID

An independent test of the operator's tools found it.

**How it showed.** After restores of a backup from before `store migrate` and of one from after, results of 0.1.0 got 404, and their IDs took second outcomes.

**Cause.** A twin has its original's hash. So the second restore kept the plain segments and their index, under a keyring that said there were none.

**Fix.** A restore now forgets the log of the database, and writes all of the backup again ([the design](../../old-databases.md#a-restore)).

**Test.** `TestASecondRestoreAcrossTheMigrationFreesNoID`.

**Cost.** A second restore takes as long as the first.
