# STO9. An empty store is no part of the majority that reading needs

**Found by** an independent test of the stores.

**How it shows.** One store of three is down, and another has an empty disk. The third has the result, yet every read gets 503.

**Cause.** A store confirms no lease until it has an incarnation and a state.

**Tried, and taken out.** In 76601b0d a store with no data confirmed that it knew nothing. A lease could then come from it and from a store that had missed a revocation.
`TestAGatewayWithAnOldDiskNeverTakesARevokedToken` caught that in one run of the full tests: a revoked token worked. That is worse than the wait.
A cure must tell a store that has every revocation from one that was away.

**Test.** `TestAnEmptyStoreCountsTowardsALease` is marked as expected to fail.
