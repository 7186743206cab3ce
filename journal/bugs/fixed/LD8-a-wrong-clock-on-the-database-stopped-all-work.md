# LD8. A wrong clock on the database stopped all work

An independent test of earlier leads found it.

**How it showed.** With one gateway, and a database whose clock was a minute ahead, every new request got 503.

**Cause.** The gateway compared its clock only with the database's, so the vote was one against one.

**Fix.** A cluster that has a database and one gateway counts the schedulers' clocks too. With more gateways it does not, since a host with a gateway and a scheduler would have two votes of four.

**Test.** `TestAnOnlyGatewayOutvotesItsDatabasesClock`.

**Cost.** If that gateway and all the schedulers share a host, its clock is trusted against the database's.
