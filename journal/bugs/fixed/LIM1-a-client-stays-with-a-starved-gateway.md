# LIM1. A client stays with a starved gateway

**Found by** an independent test past the limits of 0.3.0.

**How it showed.** The client's p90 was 7 to 13 s at a near gateway with too little processor time, while two healthy ones were 30 and 50 ms away.

**Cause.** A gateway is near by its quickest probe. Only submissions spill over to the far ones.

**Fix.** A live call that is overdue is made at a second gateway too. If only the second answers, live calls leave the first. A gateway whose pulse says that it is starved is asked after the others. [The design](../../lanes-client.md) has the figures.

**Test.** `TestAClientLeavesAStarvedGateway`, `TestAGatewayIsAskedLaterOnlyWhileItSaysThatItIsStarved` and `TestAnOverdueWaitIsLeftOnlyForNews`.

**Cost.** One copy of a call at a time for each gateway. A gateway that loses a race is asked later for that client's live calls, for 10 s.
