# G20. A flood from many addresses thinned the share of a tenant's own

**Who found it.** The author of the fix for G13, with new floods.

**How it showed.** One tenant made a new connection for each request, from thousands of addresses. A light tenant that also connects for each call, from an address of its own, got no answer to 82 of 184 submissions.

**Cause.** A tenant's addresses had a share of their own, but it was one of the strangers', and the flood had 128 of those. That left less than four handshakes a second.

**Fix.** That share is now as large as a tenant's. There is only one for each tenant, so no flood can multiply them. In a run of 30 s all 124 were then accepted.

A flood of HTTP/2 showed another gap. Each call has several short writes, which took a fifth of the core and were charged only by the byte. The seal had 29% of the core. Each write is now charged too.

**What remains, as G23.** Shares are equal. Thirty tenants that flooded one core together, measured before these fixes, left a tenant less than it needs for four new connections a second, or for four requests. The flood `puts-tenants` was cut to eight after that failure. The flood of thirty has been put back as a test that is expected to fail.

Three floods each were also run at gateways of two and of four cores. Nothing was late or refused, and the gateway's peak was 1,458 MiB. Eight cores and the 60M model were not tried.

A tenant still lost that share when the gateway restarted, or if another had called from its address first. That was [G31](G31-a-flood-from-elsewhere-still-shut-a-tenant-out.md).

**Test.** `TestAFloodFromEverywhereDoesNotThinTheShareOfATenantsAddresses` and `TestShortAnswersAreCharged`. `make check-floods` has the floods `puts-everywhere` and `puts-tenants`.

**Cost.** A flood at a tenant's address gets that larger share too. Beside a seal, a caller has somewhat fewer calls in each round.
