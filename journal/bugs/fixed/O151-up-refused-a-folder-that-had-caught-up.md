# O151. `up` refused a folder whose stores had all caught up from old disks

The fix for [O120](O120-a-copy-with-no-count-never-grows-old.md) caused this, and an independent tester found it.

**How it showed.** During one `up`, each store in turn came back with an old disk and caught up. The next `up` refused the only current folder as an old copy.

**Cause.** A store was counted again at its start only if it had no count.

**Fix.** It is counted again if its count is lower, or can't be read. If a majority of the disks are rolled back together while `up` runs, they serve at once whatever their counts say, so this clears nothing that was held back.

**Test.** `TestAFolderStaysCurrentThoughEachStoreInTurnCatchesUpFromAnOldDisk`, in `internal/node/deploy`.

**Cost.** Only `up` counts. If every disk is replaced while the nodes run without it, a later `up` can't tell the folder from a copy that was made before its first run, and refuses until the file that it names is deleted. It also refuses stores that have all been started on empty disks, which need a restore in any case.
