# DES3. Four slow reads stopped a gateway's verifying

**Found by** a review of the design of 0.3.0.

**How it showed.** If four tenants' old segments had left the cache while they waited to be verified, every other tenant's new result waited until those had been read again.

**Cause.** `results.verified` read a segment while it held one of four tokens. That bounded the segments in memory.

**Fix.** A call that finds its segment gone gives its token back. It reads and verifies under a token of the queue that it reads in, so a cold read holds up only other cold reads, and a lost segment is awaited under none. A new in-line segment needs no token.

**Cost.** Up to four more segments are in memory at once.

**Test.** `TestSlowReadsHoldUpNoOtherTenantsVerifying` failed before the fix.
