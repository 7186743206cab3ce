# ACC5. Short requests to a long model stalled a gateway

**Found by** an independent test of 0.3.0's API.

**How it showed.** A tenant with `--rate 1` kept 200 requests of one position in progress, for a model that takes 2,048. Another tenant's submissions took 2.5 s, against 2 ms.

**Cause.** Each input commitment hashed the zeros of the longest request anew, about 0.1 core-seconds there.

**Fix.** That state is remembered for each class. The circuits had a copy of their own, which is gone.

**Test.** `TestAShortClaimDoesNotPayForTheLongest`, which failed before.

**The rest.** With `least_length`, a small body became its class's codes, which were hashed before the rate was checked, and charged to nobody. The codes beyond a request's values are now charged to its tenant's memory, and take the tenant's turn before they are hashed.
Beside 200 such senders, another tenant's median went from 2,977 ms to 6, in one run each. `TestARequestIsChargedForTheClassThatItAsksFor` failed before.

**Cost.** A tenant with many padded requests in progress is told busy sooner.
