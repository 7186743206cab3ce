# S52. The move said that older stores were newer than its backup

**How it showed.** An independent tester started every store from an old folder, and moved to external storage with a later backup. The move said that the stores had changed, and asked for a new backup. With that one it passed, and a result became a 404.

**Cause.** The stores said only whether the seal fitted, and the move took every misfit for newer stores.

**Fix.** The stores also say whether they lack something of the backup: their incarnation is an earlier one or a rival, or has confirmed fewer changes. The move then says that they run from old disks, and that the backup must be kept.

**Test.** `TestNeitherAMoveNorABackupGivesUpWhatOldStoresLack`, since [G40](G40-old-stores-that-have-served-are-called-newer.md) was fixed.

**Fixes that failed.** None.

**Cost.** None. If every store runs from an old disk and the backup is taken of those, nothing is left to show it.
