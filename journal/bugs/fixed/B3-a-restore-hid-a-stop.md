# B3. A backup and a restore hid that the stores had gone back

An independent tester found this bug in [the lease](../../lease.md).

**How it showed.** All stores went back to old disks, and a gateway stopped them. `backup` still exited 0, and said that it held all that had been acknowledged. `restore` took that backup with no `--accept-loss`, and so freed the lost IDs. On PostgreSQL `backup` refused, but `restore` took an earlier backup in the same way.

**Cause.** Both commands compared what the stores hold with the backup. Neither looked at the stop, which says that the stores lack something.

**Fix.** Stores that have stopped are not backed up, so nobody can take a backup for their last either. A restore over them needs `--accept-loss`, as a go-on does.

**Test.** `TestStoresThatHaveStoppedAreNotBackedUpNorRestoredUnasked` in `internal/storage/store/builtin/server`, and `TestStorageThatHasStoppedIsNotRestoredUnasked` in `internal/storage/store/external`.

**Cost.** The flag is needed even if the backup has all that the gateway had seen.
