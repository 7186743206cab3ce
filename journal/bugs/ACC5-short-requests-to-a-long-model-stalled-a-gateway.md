# ACC5. Short requests to a long model stalled a gateway

**Found by** an independent test of 0.3.0's API.

**How it showed.** A tenant with `--rate 1` kept 200 requests of one position in progress, for a model that takes 2,048. Another tenant's submissions took 2.5 s, against 2 ms.

**Cause.** Each input commitment hashed the zeros of the longest request anew, about 0.1 core-seconds there.

**Fix.** That state is remembered for each class. The circuits had a copy of their own, which is gone.

**Test.** `TestAShortClaimDoesNotPayForTheLongest`, which failed before.

**Still open.** With `least_length`, a small body becomes its class's codes, which are hashed before the rate is checked, and not charged to the tenant's memory. No fix has been tried for that. `TestARequestIsChargedForTheClassThatItAsksFor` is marked as expected to fail.
