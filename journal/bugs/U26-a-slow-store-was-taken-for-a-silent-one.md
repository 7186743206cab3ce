# A gateway that had just started took a slow store for a silent one

**How it showed.** `TestAGatewayThatStartsWithoutAQuorumAnswersAResubmission` failed once under the race detector, with a 503 that said that the token could not be checked.

**Cause.** By reading: since the fix of U14, such a gateway refuses tenants until a store has told it of its revocations, and it gave the handshake and the call one second in all.

**Fix.** It waits up to 6 s for the first store's answer. A retry in the test had been tried, and was undone because it was less strict. Nobody else has reviewed this fix yet.

**Test.** The test above, unchanged. None slows the store on purpose yet.

**Cost.** A gateway that has heard from no store takes up to 5 s longer over each attempt.
