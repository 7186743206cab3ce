# C13: trials of many versions kept a healthy cluster busy for minutes

**How it showed.** In the simulated world 11980, the only prover was slowed for a while. For six minutes after it had recovered, every request was refused.

**Cause.** Twenty versions seemed too slow to accept, and each began a trial at once. Those made a backlog of over 600 s by the old speed, which trials don't correct, so no real request could get in and correct it.

**Fix.** Trials that nobody asked for take turns, one for each prover at a time, and the version that has waited longest goes first.

**Test.** `TestTrialsOfManyVersionsDoNotFillTheCluster`, in `internal/role/scheduler/plan`.

**Cost.** If many versions have lost their saved costs, the last of them is measured later than before.
