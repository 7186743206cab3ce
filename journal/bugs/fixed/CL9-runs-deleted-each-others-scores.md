# CL9: runs deleted each other's scores

An independent test of the clients found it.

**How it showed.** Of eight runs that shared a folder, several exited 1 with no table.

**Cause.** The table was written after the folder was unlocked, and the next run cleared its unfinished file away.

**Fix.** The lock is held until the table is written.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/RunsShareAFolder`.

**Cost.** None.
