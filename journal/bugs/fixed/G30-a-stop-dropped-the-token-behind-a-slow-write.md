# G30. A stop dropped the token behind a slow write

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** An independent tester, who tried to break the fix for G22.

**How it showed.** Two tenants were added while a gateway's disk hung. The gateway was told to stop, its disk came back, and it exited 0. Started again with no quorum, it answered the second tenant 503.

**Cause.** A gateway that stopped waited only for the write in progress. A change that had come into force behind that write was never written.

**Fix.** It then writes what the file still lacks, within the same 5 s. It also tries a failed write once more.

A gateway that was killed before the write could forget a token too. That was [G24](G24-a-killed-gateway-forgot-a-token-that-it-had-taken.md).

**Test.** `TestAGatewayThatStopsSavesTheTokensThatCameBehindASlowWrite`.

**Cost.** One more write at such a stop.
