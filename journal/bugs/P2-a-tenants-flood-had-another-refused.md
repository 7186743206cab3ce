# P2. One tenant's flood had a light tenant refused

**Who found it.** An independent review of version 0.1.0, and again an independent check of the fix for [G1](fixed/G1-one-flood-made-requests-late.md).

**How it showed.** One tenant sent 12,000 requests a second, on up to 18,000 connections, to two gateways of one core. A light tenant had 116 of 378 requests refused by both. The flood had 1,360,000 calls reset, and 390,000 answered.

**Cause.** A gateway closed at once each connection that it had no room for, and the flood at once made another. That took a quarter of the core, outside the turns. The seal slowed, and the forecast left no room.

**Fix.** New connections wait in [G13's lobby](G13-newcomers-at-a-floods-address.md), and are opened in turns. One that has shown a token but that its tenant has no room for is answered, and then closed if others wait.
In the same scene the light tenant had none of 354 refused, and later none of 377.

**What is left.** The flood's own calls are not all told busy, which promise 11 demands, as an independent check pointed out. In the last run 274,000 got 429, 354,000 got 503 and 369,000 got no answer.
A 429 says that the ID is free, so it takes a read of the stores, and a tenant that has filled its memory gets 503 without one. The flood also has more connections than a gateway has files for.
That is worse than with the lobby alone, when 445,000 got 429 and 131,000 got 503. A tenant's connections now become its own before they wait for its turn, and probably fill its memory sooner. [Waiting for room](../refusals.md#five-more-causes) has since ended nearly all of the 503s, and none of the time-outs.
[Refusing all but one of those who would wait](../refusals.md#one-waits-and-the-rest-are-refused) then left 5 and 15% with no answer. Nine in ten of those were new connections that a gateway closed, probably because its lobby was full.

**Fewer 503s.** A `PUT` whose tenant had no room at all was told busy only once the gateway had noticed a flood, and only if its body was short and another call was waiting. Now it always is, at its connection's cost.
In the flood `puts-http1`, 1,201 of 35,523 calls got 503 before, and none of 38,905 after. `TestAPutWithNoRoomAtAllIsBusy` fails without that. If the stores are away, such a call now waits up to 4 s for its 503.
[The calls with no answer](../refusals.md#what-the-open-floods-have-in-common) remain. In the first scene, squeezed onto five cores, 277,651 calls then got 429, 149,689 no answer, and 1,665 got 503. Those may be known IDs that were sent again; I did not trace them.
An `infer` has its ID in its body, so one that has no room still gets 503: 92,059 did in the flood `infers-rows`.

**Fixes that failed.** See G1's page.

**Test.** `TestATenantsSurplusConnectionsAreAnsweredAndThenMakeWay` and `TestAFloodOfSilentConnectionsWaitsItsTurn`. `make check-floods` plays the scene. `TestAllOfATenantsFloodIsToldBusy` there is marked as expected to fail.

**Cost.** See G13's page.
