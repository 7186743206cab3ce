# G22. A write of the tokens could outlast its gateway

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** The author of the fix for G13, by running the gateway's tests with each write of that file delayed by 4 s.

**How it showed.** A gateway on a slow disk was stopped in good order, and started again with no quorum. It had no file of tokens, so it answered every tenant 503.

**Cause.** Since the fix for P13, a gateway waits only 3 s for that write. Nothing waited for it when the gateway stopped.

**Fix.** A gateway that stops waits for a write in progress, for up to the 5 s that its calls have too.

**Test.** `TestAGatewayThatStopsWaitsForItsTokensToBeSaved`.

**Cost.** A gateway whose disk hangs takes up to 5 s longer to stop.
