# LED8. A restore beside an update was damaged

**Found by** an independent test of other tests' leads.

**How it showed.** `backup` updated a folder after an erasure, while `restore` copied from it. Both exited 0, and the new cluster failed `fsck`, `backup` and `audit`.

**Cause.** Only an update locked the folder. A restore checked it once, and read it again for each store.

**Fix.** A restore holds the folder's lock, shared, from its check to its end, and refuses a manifest that has been replaced. It also refuses any segment that lacks more than the check found, since no lock holds a mirror still.

**Test.** `TestNoUpdateChangesAFolderUnderARestore`.

**Cost.** Whichever of the two commands comes second exits 1, and says why.
