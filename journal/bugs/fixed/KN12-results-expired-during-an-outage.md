# KN12. A result expired unread during an outage

**Found by** an independent test of what the documents already admitted.

**How it showed.** The retention was 20 s, and the gateways were down for 35 s. A tenant with a 202 got 404 at the first moment at which it could ask.

**Cause.** Ages were timed by the uptime of the scheduler's machine.

**Fix.** They are timed by [how long a gateway has served](../../one-retention.md#which-time-counts).

**Test.** `checkAnOutageAgesNothing`, in `TestAChangedRetentionDeletesNothingEarly`, and `TestAnotherGatewaysStopwatchAddsNothingToAnAge`.

**Cost.** Deletion is later by the length of each outage. It is also later by up to a 50th of the retention, or a minute, for each restart of the gateway that a keeper asks.

**The checker.** `together.py` had excused a request that went from pending to 404, if the log had a result that could be its own. It excuses none now, and still holds each request to the log.
