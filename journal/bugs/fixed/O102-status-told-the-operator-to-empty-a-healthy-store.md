# O102: status told the operator to empty a healthy store

An independent tester found this bug in the fix for O80.

**How it showed.** One store had a bad sector, and all were restarted. `status` said to start "it" with an empty disk on a healthy store's line, and showed no error on the failing one's. An operator who obeyed lost an accepted request.

**Cause.** The round's error named no store, and is shown by whichever store convenes.

**Fix.** The error names the store, and that store's own line gives the disk's error.

**Test.** `TestAFailingDiskDoesNotLetTwoStaleLogsStart`.

**Cost.** None.
