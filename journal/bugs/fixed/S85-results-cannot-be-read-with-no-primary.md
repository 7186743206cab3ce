# S85. Finished results can't be read while PostgreSQL has no primary

This is now intended: [the lease](../../lease.md) withdrew promise 44, and the test below went with it. It is what was left of [T5](T5-results-could-not-be-read-without-the-standby.md), and broke promises 44 and 48.

**How it shows.** The primary is stopped. A standby and the bucket run on, and both have the outcome. A gateway that does not have it in memory answers 503 until there is a primary again. Nothing is lost, and no answer is wrong.

**Cause.** Only the database knows an ID's segment, and a gateway connects only to a server that takes writes.

**What a fix needs.** A second pool could ask the standbys, and use only outcomes whose segments the bucket has marked. But a standby may lag by any amount. One that has not replayed a `go-on` would name outcomes that were given up, so the gateway would also have to check the incarnation against the bucket. That has not been tried. With no server at all, the bucket would need an index of IDs.

**Test.** `TestAMarkedOutcomeIsReadWithNoPrimary`, in `internal/storage/store/external`, is expected to fail.
