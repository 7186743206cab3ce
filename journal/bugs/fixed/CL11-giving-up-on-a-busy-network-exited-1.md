# CL11: giving up on a busy network exited 1

An independent test of the clients found it.

**How it showed.** The guide says 3.

**Cause.** The error was of no kind that the command knew.

**Fix.** It is `ErrGaveUp`, and exits 3. Python raises `Unreachable`.

**Test.** `test/network` demanded the 1, and now demands the 3.

**Cost.** None.
