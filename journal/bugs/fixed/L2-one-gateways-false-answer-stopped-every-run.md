# L2: one gateway's false answer stopped every run

An independent tester found this bug.

**How it showed.** One of two gateways flipped a bit of each receipt, proof or card, or was behind a proxy that answered 200 with a page. Nothing false was believed, but `submit` exited 1 on every run, and did not say which gateway it was.

**Cause.** The client chose a gateway, took any 2xx as final, and checked the answer afterwards.

**Fixes that failed.** The first version returned the last bad answer, so a proxy's 200 hid the healthy gateway's true 404. The tester's script showed that.

**Fix.** Each call carries its check, and an answer that fails it sends the call to the next gateway. That covers acceptances, cards, receipts, proofs, inclusions and proofs of consistency. Two signed checkpoints that conflict are still a fork at once. `model activate` now checks its answer too: it had taken a proxy's 200 for success.

**Test.** `TestNoAnswerOfOneGatewayEndsARequestBesideAnHonestOne` and `TestAnUnprovedAnswerHidesNoRefusal`.

**Cost.** A claim's share of the uplink is held until its acceptance has been checked.
