# G19. Tenants wait behind a flood that shares their connection of HTTP/2

**This is still open.**

**Who found it.** The author of the fix for G13, with a new flood. The API's reference had it as a limit.

**How it showed.** One tenant flooded a gateway of one core on 64 connections of its own. It also kept 3,000 calls in progress through a light tenant's client of HTTP/2, as through a proxy that carries both. The light tenant got no answer to 110 of 184 submissions within 10 s.

**Cause.** A connection's frames can be read only in order, and up to a thousand of the flood's calls are ahead of the light tenant's. Reading them is work, and waits for the flood's turns.

**A fix that failed.** We [read on past the calls that wait](../refusals.md#what-the-open-floods-have-in-common). That left 11 of 104 unanswered in place of 43, but made another flood worse.

**What else was considered.** Refusing the flood's calls at once, or reading them in the light tenant's turns, hands the flood more of the core, and it sends more at once. If a proxy spreads every tenant over all its connections, the wait is the flood's calls in progress, divided by the rate at which the gateway can refuse them.
Only the proxy can bound that number. With HTTP/1.1 a connection has one call at a time, and `make check-floods` has that case as the flood `proxied`.

**Test.** `TestATenantIsNotHeldUpBehindAFloodOnOneConnectionOfHTTP2`, which is marked as expected to fail.
