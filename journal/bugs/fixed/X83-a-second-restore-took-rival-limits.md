# X83. A second restore into a database took a backup with rival limits

An independent tester suspected this bug.

**How it could show.** Stores that went back to old disks may have a backup that lacks a change of a tenant's limits, and has another. A second `restore` into a database did not notice, and the later of the two changes won.

**Cause.** It compared requests, outcomes and switches, but not limits.

**Fix.** A backup names each change of limits among its switches, so the same comparison covers them.

**Test.** `TestABackupNamesEachChangeOfLimitsAmongItsSwitches`, in `internal/storage/store/builtin/server`, with `TestASecondRestoreUndoesNothingThatTheFirstBrought`.

**Cost.** A row in the database for each such change.
