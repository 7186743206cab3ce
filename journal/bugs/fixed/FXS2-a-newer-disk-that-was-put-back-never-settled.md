# FXS2. A newer disk that was put back never settled

**Found by** an independent test of the fix of [STO1](STO1-putting-the-newer-disks-back-lost-accepted-work.md), with random rollbacks.

**How it showed.** Most stores had started from snapshots, and the operator put a newer disk back before a gateway had stopped them. The stores then said "settling: context deadline exceeded", and accepted nothing.
With snapshots from before the upgrade it also showed after a stop. And it showed when a store restarted between an overruling and the overruled store's join. Nothing was lost.

**Cause.** Only a store that the present recovery had overruled gave up its log. If the newer disk was the best by Raft's order, another store started with a log of the wrong history.
That store had applied Barriers which the best log lacked, and Raft can't overwrite those. The bare majority needed that store. The model had rules against loss, and none against that.

**Fix.** A store whose last restart is not the best log's copies that log, with its tail, before it starts. A pact's recovery is exempt, so that no guarantor loses its standing.

**What is left.** A wrong history that has elected a leader, and is stopped in the milliseconds before its first Barrier, has the old restart still. The model takes the two as one step.

**Tests.** `TestOneNewerDiskInALaterTermIsEnough`, and the fifth rule of `TestEveryScheduleOfDisksThatArePutBack`. Both failed before the fix.

**Cost.** A store that has missed another's restart, and is chosen in a recovery, copies the state first.
