# FXB4. A locked backup that had lost a pack could not be restored to PostgreSQL

**Found by** an independent test of the fix of [KNO4](KNO4-a-locked-backup-that-lacked-results-passed.md).

**How it showed.** `restore` advised `--accept-loss`, and with that exited 1. Built-in stores took the rest of the same backup.

**Cause.** Stores take the stubs and read later, but a database reads each segment at once, and got only the lost pack's error.

**Fix.** Of a pack that the check has named, the backup gives each segment that can still be read, and the remains of the others. Their IDs stay spent, and `store give-up` takes them.
Damage beyond the check's sample still ends the restore, since nobody has been told of it.

**Test.** `is restored without a lost pack`, in `TestALockedBackup`. It and the finder's script failed before. Only the script reads the sound segments of a damaged pack.

**Cost.** None.
