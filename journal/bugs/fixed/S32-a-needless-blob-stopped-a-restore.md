# A damaged blob that nothing named stopped a restore

**Who found it.** An independent tester, by reading.

**How it showed.** A backup had a damaged blob that none of its files named, as an interrupted update may leave. `restore` refused it, and no later `backup` mended it.

**Cause.** The check of a backup read every blob in the folder, and an update mends only those that are named.

**Fix.** The check reads the blobs that the manifest names, which are all that a restore copies.

**Test.** `TestADamagedBlobThatABackupDoesNotNeedStopsNoRestore` in `internal/storage/store/builtin/server`.

**Cost.** None.
