# OPS7. A fresh copy of the folder looked like an intruder

**Found by** an independent test of the operator's tools.

**How it showed.** The operator replaced the copy of the folder that `backup` runs from, as the guide says. `restore` then spoke of an intruder, and after a second copy `backup` refused too.

**Cause.** The key that signs the manifests was drawn in whichever copy ran the first backup.

**Fix.** `init` and `store migrate` draw it, as `admin/manifests.key`. The key that 0.3.0 drew in a copy endorses the new one, in each later manifest. `backup` keeps that old key in its cache, so the copy may be replaced once this release has run from it.

If the old copy is deleted before that, nothing can tell the new key from an intruder's. Backups go on, with a warning, and `restore` asks for `--as-of` until the old manifests have been swept.

**Test.** `TestEveryCopyOfTheFolderHasOneBackupKey`, `TestAStandInOutlastsItsCopyOfTheFolder`, and `is handed on to another key` in `TestALockedBackup`. `TestEveryBackupThatExitsZeroCanBeRestored` upgrades from 0.3.0.

**Cost.** About 100 bytes in each manifest of an upgraded cluster.
