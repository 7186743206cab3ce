# S53: half of the submissions first waited for one gateway's slow refusal

An independent tester found this bug in the fix for A87.

**How it showed.** With one of three gateways cut off from the scheduler, 1,000 claims took 30 s, against 8 s without its address.

**Cause.** A gateway that had just refused lost its place only while no other took anything.

**Fix.** It always comes after the healthy ones. It comes before the scheduler's as long as the others take something.

**Test.** `TestAGatewayThatHasJustRefusedComesAfterOneThatAccepts`.

**Cost.** After one refusal, a gateway's share of a client's submissions goes first to the others for 3 s. It is then asked again, so such a job remains slower than with no cut.
