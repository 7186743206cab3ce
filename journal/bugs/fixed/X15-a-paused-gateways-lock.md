# Under ordinary database settings, a paused gateway's lock stopped every gateway

**How it showed.** A gateway went silent just before its commit. With a short `statement_timeout`, with `track_activities` off, or with a login that takes another role, no other gateway made a transaction again.

**Cause.** The eviction ran only after the lock's own timeout, and found its victim by the current role and by its query's start.

**Fix.** Each transaction turns the statement's timeout off, and has the server end it after 5 s of idleness. The server's timer misses a session that has stopped halfway through a batch, so the eviction is mended too: it runs as the login's own role, and does without the query's start. Such a session of another login can still be ended only by the server's TCP keepalive, so the guide asks for one login.

**Test.** `TestAPausedGatewayIsEvictedUnderAnySettings`, in `internal/storage/store/external`.

**Cost.** None.
