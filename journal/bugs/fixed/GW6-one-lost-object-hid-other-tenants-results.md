# GW6. One lost object hid other tenants' results from a wait

An independent test of the gateway found it.

**How it showed.** The bucket lost a segment of one tenant. Another's `POST /v1/receipts` got 503 each time, and never passed it.

**Cause.** A search read each segment to learn its tenants, and stopped at one that it could not read.

**Fix.** It then asks the stores' index for the tenant's next segment, and goes on from there.

The owner's own waits and listing stopped there too. A wait now asks the index where its IDs are. If one is in the lost segment, the others still come, and the cursor stays before it.
A listing must not leave outcomes out in silence, so it still answers 503. That answer now names the cursor that passes them.

**Test.** `TestAWaitPassesAnotherTenantsLostSegment`, `TestAWaitPassesItsOwnTenantsLostSegment`, `TestALostOutcomeHidesNoOtherFromItsWait` and `TestAListingNamesTheWayPastALostSegment`.

**Cost.** The call that meets the lost segment takes 8 s.
