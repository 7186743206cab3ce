# S80. An old copy ran once the newer folder had been moved

The author of the fix for [O7](O7-a-stale-copy-was-cleared-to-run.md) noticed this bug.

**How it showed.** A cluster's folder was copied, ran on, and was moved. The copy was put back at the first path, and `up` ran it. It lacked the later results, so an ID could get two.

**Cause.** `up` knew an old copy only by finding the newer data, and nothing knew where that had gone.

**Fix.** `up` counts each start and stop in every store's `data/runs`, and in `sliceproof/folders` in the user's configuration folder. It refuses if all the stores are behind that count. One that is not lets the others catch up. Since O120, a restore gives the data the present count.

**What is not seen.** This is the limit that the promises give for a majority that is rolled back together. Nothing is counted for stores on several hosts, for nodes that `up` does not run, or for another user or machine. A copy that was made while the cluster ran is not known to be old until `up` has stopped cleanly or started again.

**Test.** `TestAnOldCopyIsRefusedWhereverTheNewerFolderHasGone` and `TestOldDisksRunBesideANewOneAndSoDoRestoredOnes` in `internal/node/deploy`, and `cluster.txtar`.

**Cost.** One small file in the user's configuration folder for each cluster. If the newer folder is lost, an old copy needs a `restore`, or the deletion of that file, which the refusal names.
