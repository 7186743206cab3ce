# EX8. `fsck` called a finished job's pieces damage

An independent test of external storage found it.

**How it showed.** `fsck` exited 1 with a hundred missing pieces, though nothing was lost.

**Cause.** It read the pieces of the jobs that were open when it began, and their deletion overtook it.

**Fix.** It reports a piece only if an open job still needs it.

**Test.** `TestFsckPassesThePieceOfAJobThatEndsMeanwhile`.

**Cost.** None.
