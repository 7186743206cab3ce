# G40. Old stores that have served since are called newer than the backup

An independent tester found it while trying to break the fix for [S52](S52-the-move-called-older-stores-newer.md).

**How it showed.** Every store was started from an old folder, and the cluster served two requests. The move to external storage, with a backup that held a result which those stores lacked, said that the stores had changed and asked to bring the backup up to date. `backup` refused that folder, and said to keep it and use a new one. With the new backup the move passed, and the result stayed a 404. Without the two requests, the move said that the stores run from old disks.

**Cause.** Within one incarnation, the stores compare only how many changes they and the backup have confirmed. That can't tell a later state from a rival one.

**Fix.** The move compares contents, before the copying and after it (`backup.Lacks`). The stores must have the backup's head in their log, and each of its publications, switches and changes to tokens. Each of its open requests must be open still, or in a later segment. Stores that hold all of the backup, and have confirmed no more changes than it has, hold just the backup.

The counts had hidden two more faults. Old stores that had confirmed exactly as many other requests or revocations as they lacked were sealed. And `backup` wrote such stores' state over a backup that held the only copy of a request, a switch or a revocation. It now makes the same comparison, and refuses the folder.

A check of the head alone, as was first suggested, would have missed both.

**Test.** `TestNeitherAMoveNorABackupGivesUpWhatOldStoresLack`, in `internal/storage/store/builtin/server`. It takes the place of this bug's test and of S52's, and has both cases.

**Cost.** A move fetches the stores' state twice. An update of a backup reads its previous state, and fetches the first few new segments twice. If every store runs from an old disk and the operator moves with a new backup of those, nothing is left to show it.
