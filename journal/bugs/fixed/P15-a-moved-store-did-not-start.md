# P15. A store whose folder had been moved did not start

**How it showed.** An independent check of the promises broke an earlier fix for [X13](X13-a-move-beside-running-stores.md). A store that had run in the operator's folder was moved to another disk, and exited at every start.

**Cause.** It had to remove a mark from its original, so that the move to external storage would not trust that folder, and could not reach the original.

**Fix.** The move now asks the running stores and trusts no folder, so the marks are gone. A first fix let a store start if it could see that its original was gone, which left out every store on another host.

**Test.** `TestAStoreRunsWhereverItsFolderIsTaken`, in `test`.

**Cost.** None beyond that of X13.
