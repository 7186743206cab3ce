# A gateway that had just started took a slow store for a silent one

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** A run of the tests under the race detector.

**How it showed.** `TestAGatewayThatStartsWithoutAQuorumAnswersAResubmission` failed once under the race detector, with a 503 that said that the token could not be checked.

**Cause.** By reading: since the fix of U14, such a gateway refuses tenants until a store has told it of its revocations, and it gave the handshake and the call one second in all.

**Fix.** It waits up to 6 s for the first store's answer. A retry in the test had been tried, and was undone because it was less strict. An independent review of this fix found [U27](U27-a-slow-store-was-never-heard.md).

**Test.** `TestAGatewayThatStartsWaitsForASlowStore` in `internal/role/gateway/tokens`.

**Cost.** A gateway that starts beside silent stores takes up to 5 s longer to serve.
