# FXS3. A repeated `infer` needed a quorum

**Found by** an independent test of the fix of [KNO3](KNO3-one-infer-id-gets-two-outcomes.md), which had caused it. No release has it.

**How it showed.** After a full stop, one store of three stayed away. A finished call of one row was sent again, and got 503. Release 0.3.0 gave its result.

**Cause.** The gateway no longer read the call's own ID first. It asked whether `ID.0` was absent, which only a quorum can say.

**Fix.** It reads the call's own ID first again.

**Test.** `TestAGatewayThatStartsWithoutAQuorumAnswersAResubmission` now repeats such a call too, and failed before the fix. It also stops all three stores now, since two that kept a quorum by a pact hid the bug.

**Cost.** A new call makes as many reads as in 0.3.0.
