# UC1. Results aged while their bucket was down

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** The cold bucket was down for longer than the retention. A result got 503 throughout, and 404 just afterwards.

**Cause.** [Ages](../../one-retention.md#which-time-counts) needed only a gateway with a lease and a quorum.

**Fix.** At each pass a keeper reads the oldest segment that is kept. The time between two passes counts only if both could. That covers any storage that gives no answer.

**Test.** `TestNoOutcomeAgesWhileItsBucketIsDown`.

**Cost.** Each scheduler reads a segment once a minute, or more often in its first hour or under a short retention.

**What is left.** An outage that no keeper met still counted, until [YO1](YO1-a-scheduler-that-missed-an-outage-deleted-early.md) moved the check to the gateways. A lost segment also ages, or it would stop all deletion for good.
