# L10: a false answer stood after one 503

A review of the fix of L2 found this bug.

**How it showed.** One gateway's answers did not verify. If the honest one failed a single call, as it does when it restarts or is crowded, the client returned `ErrUnverified` and `submit` exited 1.

**Cause.** An unproved answer was returned after one round of the gateways, even if some had not answered.

**Fix.** The client goes on asking those for its patience, as it does after a 401.

**Test.** `TestAFalseAnswerDoesNotStandWhileTheHonestGatewayIsAwayForAMoment`.

**Cost.** Beside a gateway that stays down, a false answer is reported after a minute, and not at once.
