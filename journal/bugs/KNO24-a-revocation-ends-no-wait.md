# KNO24. A revocation ends no wait

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** A relay took two minutes to exit after its token was revoked. We repeated it: 118 s with the provers stopped, and 0.03 s under a healthy load. With one gateway down it took 59 s.

**Cause.** A gateway checks a token when a wait begins and when it ends, and a client's wait lasts two minutes. Nothing is released meanwhile. With a gateway down, the client doubts the others' 401 for as long as its patience lasts, as it is meant to.

**What would cure it.** A gateway that hears of a revocation ends that token's waits.

**Test.** `TestARevocationEndsItsTokensWaits` is marked as expected to fail. The ID's other half is [fixed](fixed/CLI9-one-repeated-claim-stopped-every-relay.md).
