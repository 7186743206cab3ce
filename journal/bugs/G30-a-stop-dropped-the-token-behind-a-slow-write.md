# G30. A stop dropped the token behind a slow write

**Who found it.** An independent tester, who tried to break the fix for G22.

**How it showed.** Two tenants were added while a gateway's disk hung. The gateway was told to stop, its disk came back, and it exited 0. Started again with no quorum, it answered the second tenant 503.

**Cause.** A gateway that stopped waited only for the write in progress. A change that had come into force behind that write was never written.

**Fix.** It then writes what the file still lacks, within the same 5 s. It also tries a failed write once more.

**What remains.** A gateway that is killed while its disk hangs, or whose disk hangs for all of those 5 s, can't save anything. Started again, it answers the new tokens 503, and never 401, until a quorum answers. Holding a new token back until it is saved would only give that 503 sooner, and with a quorum too.

**Test.** `TestAGatewayThatStopsSavesTheTokensThatCameBehindASlowWrite`.

**Cost.** One more write at such a stop.
