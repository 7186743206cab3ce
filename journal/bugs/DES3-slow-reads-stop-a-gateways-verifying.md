# DES3. Four slow reads stop a gateway's verifying

**Found by** a review of the design of 0.3.0. It is open.

**How it shows.** If four tenants' old segments have left the cache while they waited to be verified, every other tenant's new result waits until those have been read again.

**Cause.** `results.verified` reads a segment while it holds one of four tokens. That bounds the segments in memory.

**What would cure it.** Give the calls that must read again tokens of their own.

**Test.** `TestSlowReadsHoldUpNoOtherTenantsVerifying` is marked as expected to fail.
