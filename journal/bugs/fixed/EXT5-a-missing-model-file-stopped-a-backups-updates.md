# EXT5. A missing model file stopped a backup's updates

**Found by** an independent test of external storage.

**How it showed.** The bucket lost one piece of an inactive version. Every update of a backup that had the piece then wrote nothing.

**Cause.** On external storage the ledger's files come from a listing, so a lost object looked like a ledger that had gone back.

**Fix.** Such a ledger takes over the files that the backup has. The update writes all, and exits 1 to name the cluster's loss.

A lost piece of an open job stopped every backup too, on both kinds of storage. The update now goes without a piece that a later ledger still names. So does a restore, with `--accept-loss`, after which `store give-up` ends the job.

**Test.** `TestABadModelFileCostsABackupOnlyThatFile`, `TestALostPieceCostsABackupOnlyItsJob`, `TestAPieceThatNoStoreHasCostsABackupOnlyItsJob`, and `goes on past a lost piece` in `TestALockedBackup`.

**Cost.** None.
