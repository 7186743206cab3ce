# A crash in the first round after a restore left the cluster waiting

**How it showed.** One store was killed after it had entered the new incarnation and before it had a log there. All then said that most had lost their logs.

**Cause.** Neither the marks of the restore nor the logs of the new incarnation were a majority any longer.

**Fix.** The best log is moved into an incarnation first, and started last. So while it has been moved and not started, that incarnation has committed nothing. Its store reports this, and an ordinary round that finds too few logs then begins another incarnation from it.

**Test.** `TestARoundThatBeginsAnIncarnationIsTakenUpAgain` in `internal/storage/store/builtin/server`, and `TestARestoreIsCompletedWhereverItsRoundIsCutShort` in `recovery`.

**Cost.** Reports and pledges have a new field.
