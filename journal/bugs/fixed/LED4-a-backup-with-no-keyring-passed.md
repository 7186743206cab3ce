# LED4. `fsck` and `restore` passed a backup with no keyring

**Found by** an independent test of other tests' leads.

**How it showed.** Release 0.2.1 took a backup of PostgreSQL beside an erasure, which left the keyring out ([BK1](BK1-a-backup-could-lack-the-keyring.md)). `fsck` and `restore` exited 0, and no result could be read.

**Cause.** Only a twin's segment was held to need a keyring.

**Fix.** `Manifest.Judge` refuses a backup with no keyring if any segment, open request or job is encrypted. The guide to upgrading has the new `fsck` check the backup first.

**Test.** `TestNobodyPassesABackupWithNoKeyring`, and `needs its keyring` in `TestALockedBackup`.

**Cost.** None. Tests that use storage with no vault above it now take their backups through `storetest.Bare`.
