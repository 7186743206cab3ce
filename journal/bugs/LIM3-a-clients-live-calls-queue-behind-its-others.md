# LIM3. A client's live calls queue behind its others

**Found by** an independent test past the limits of 0.3.0. It is open.

**How it shows.** A client that sent more standard requests than its gateway had time for had 61% of its live ones refused.

**Cause.** All of a tenant's submissions share one window of 256 in the client, in the order of arrival.

**What would cure it.** Keep a part of each window for live requests.

**Test.** `TestALiveRequestPassesItsTenantsStandardOnes` is marked as expected to fail.
