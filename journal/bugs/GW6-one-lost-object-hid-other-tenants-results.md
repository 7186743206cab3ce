# GW6. One lost object hid other tenants' results from a wait

An independent test of the gateway found it.

**How it showed.** The bucket lost a segment of one tenant. Another's `POST /v1/receipts` got 503 each time, and never passed it.

**Cause.** A search read each segment to learn its tenants, and stopped at one that it could not read.

**Fix.** It then asks the stores' index for the tenant's next segment, and goes on from there.

**Left.** The owner's own waits and its listing still stop at the lost segment. Its later results can be read by their IDs.

**Test.** `TestAWaitPassesAnotherTenantsLostSegment`. `TestAWaitPassesItsOwnTenantsLostSegment` is marked as expected to fail.

**Cost.** The call that meets the lost segment takes 8 s.
