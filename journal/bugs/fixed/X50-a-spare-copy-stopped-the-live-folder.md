# X50. A spare copy kept the live folder from running

An independent tester noticed this bug.

**How it showed.** A spare copy was put at a path from which the cluster had once run. `up` refused the live folder, and called it the copy.

**Cause.** `up` remembers the paths that it has run, and took any data there for the original.

**Fix.** It passes over data whose [count of runs](S80-an-old-copy-ran-once-the-newer-folder-had-moved.md) is behind, if the folder's own is not. If the counts don't tell, it still refuses, and no longer says which is the copy.

**Test.** `TestASpareCopyWhereTheClusterOnceRanDoesNotStopTheLiveFolder`, in `internal/node/deploy`.

**Cost.** None. A spare that was made since the last run has the same count, and must still be renamed: the folder that is being started could be a copy that was made while the other ran on.
