# SS5. A go-on waited for the disk at every step

**Found by** `TestADamagedMarkerIsMadeAgain`, on a crowded machine.

**How it showed.** A go-on on PostgreSQL took over 20 s. The test was given two minutes, which an independent review objected to.

**Cause.** The go-on had gained steps, and each waited for a flush and a standby, even if it only read. We did not reproduce the stall itself.

**Fix.** A step waits only if a write to the bucket rests on it, which leaves five waits of twelve. Steps are numbered, so the next one notices if a failover has lost any.

**Test.** `TestAGoOnSeldomWaitsForTheDisk`. The first test has its 20 s again.

**Cost.** None.
