# LIM1. A client stays with a starved gateway

**Found by** an independent test past the limits of 0.3.0. It is open.

**How it shows.** The client's p90 was 7 to 13 s at a near gateway with too little processor time, while two healthy ones were 30 and 50 ms away.

**Cause.** A gateway is near by its quickest probe. Only submissions spill over to the far ones.

**What would cure it.** Order the gateways by how long their recent calls took.

**Test.** `TestAClientLeavesAStarvedGateway` is marked as expected to fail.
