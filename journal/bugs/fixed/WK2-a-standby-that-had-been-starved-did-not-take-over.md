# WK2. A standby that had been starved did not take over

An independent test of [KN24](KN24-a-starved-scheduler-kept-its-office.md)'s fix starved the standby for 10 s, and then cut the elected scheduler off from the gateway. Nobody served it.

**Cause.** For five minutes the standby counted one gateway fewer, so the two were tied.

**Fix.** Only the elected scheduler lowers its reach. The five minutes now limit how often it gives way. A finer scale of reach would have misled 0.2.0's schedulers during an upgrade.

**Test.** `TestAStarvedStandbyTakesOverFromASchedulerThatIsCutOff`.

**Cost.** If all the schedulers are starved, each gives way once in five minutes.
