# KNO20. A revoked token's holder keeps the salt key

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** Whoever has fetched `GET /v1/salt-key` can derive the salts that the gateways add to that tenant's later requests. With such a request's receipt they can confirm a guess of its claim.

**Cause.** A tenant has one such key for good.

**What would cure it.** Generations of the key, and a new one at each revocation. A request would record its generation, so that a resubmission is still recognised.

**Test.** `TestARevokedTokensHolderLacksTheSaltsOfLaterRequests` is marked as expected to fail.
