# YO7. A go-on reopened an expired request

An independent test of the operator's tools found it. It is [LD2](LD2-an-old-database-scored-an-expired-request-again.md) on the built-in stores.

**How it showed.** A store went down with a request open, which then ended and expired. After a go-on from that store's log and another's archive, the request stayed pending for good, and its version could not be retired. An expired job was scored again.

**Cause.** The archive's later segments are committed again, and close what they name. An expired segment has no names.

**Fix.** The rule is that of [an old database](../../old-databases.md): the go-on forgets the open work that has the tenant, version and class of an expired outcome. The segment's commit decides that work and expires it at once.
A command that drops work would read better. But a new command waits until every store has reported that it knows it, and a go-on is for when one never will.

**Test.** `TestAGoOnOpensNoWorkThatHasExpired`.

**Cost.** As for LD2, work that was still open, for longer than the retention, is forgotten too if it shares all three.

**What is left.** Not tried: a kept archive that has the latest keyring, but has yet to fetch the expired segment. Nothing would then close the request.
