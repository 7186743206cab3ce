# OP2. An interrupted update spoiled the backup from before the migration

**Found by** an independent test of the operator's tools.

**How it showed.** The first update after `store migrate` was killed. `fsck` and `restore` exited 0, and results then got 404 and second outcomes.

**Cause.** The update wrote each twin over its original, and saved the keyring last. The old manifest then named segments that it had no key for.

**Fix.** Twins wait in `archive/twins` until the new manifest is saved, and are then renamed into place. In between, a check or a restore reads them from there. A backup that has a twin and no keyring, as 0.2.0 may have left one, is refused as damaged. An update that finishes mends it.
We first demanded a new folder after the migration. That was shorter, but would have stopped every nightly backup that follows the guide.

**Test.** `TestAnUpdateAcrossTheMigrationLeavesOneBackupWhole` interrupts it on either side of the manifest. `TestABackupWithTwinsAndNoKeyringIsNotRestored`.
The first case killed the update once it had changed a segment and not the manifest, which no longer happens. Killed after the manifest, it lost nothing.

**Cost.** That one update needs room for both forms.
