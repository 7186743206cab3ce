# NS2. A survey heard a dead store beside a woken one

**Found by** `make test` on crowded cores, where `TestALiveMajorityGoesOnThoughAPactsRoundIsCutShort` failed once.

**How it showed.** As [WS3](WS3-a-round-that-was-cut-short-stopped-a-live-majority.md): B was killed, C woke, and A never voted again. A's log showed one more round, which failed at once on B.

**Cause,** by that log and the code. A survey waits for a paused store. This one had B's report from before the kill, and C's from after it woke. So A convened a round of all, and no store is intact after that.

**Fix.** A store convenes only once two surveys in a row have heard the same stores.

**Test.** That one, which meets the race only by chance.

**Cost.** One more survey before some rounds. A store that dies within a round of all still stops the others, as in [S4](../S4-no-card-without-a-quorum.md).
