# O82: a rival's limits passed for one's own

An independent tester found this way around the fix for S76.

**How it showed.** After one change from a host whose clock was ahead, two changes of a tenant's limits at once both exited 0, and one was dropped.

**Cause.** Both took the last serial number plus one, and each command compared only that number.

**Fix.** The command compares the limits too.

**Test.** `TestARivalsLimitsWithTheSameSerialAreNotTakenForOnesOwn`.

**Cost.** None.
