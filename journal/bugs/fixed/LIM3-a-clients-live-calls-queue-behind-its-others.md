# LIM3. A client's live calls queue behind its others

**Found by** an independent test past the limits of 0.3.0.

**How it showed.** A client that sent more standard requests than its gateway had time for had 61% of its live ones refused.

**Cause.** All of a tenant's submissions share one window of 256 in the client, in the order of arrival.

**Fix.** Each tenant has one window for its live requests and one for the rest, and half of the client's whole window is kept for live requests. They have their own connection, and say their class in a header.

**Test.** `TestALiveRequestPassesItsTenantsStandardOnes`, `TestOneTenantsFloodRefusesNoOtherTenant` and `TestARefusalOfStandardWorkSendsNoLiveRequestAbroad`.

**Cost.** A client may have four connections to a gateway, where it had two, and twice as many submissions open.
