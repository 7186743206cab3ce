# A manifest that was absent for a moment was never read again

**How it showed.** An independent tester took a version's manifest out of the bucket for 8 s, in which the gateway restarted, and put it back. The version was no longer active, and had three open requests. They waited beside idle provers, and failed after forty deadlines.

**Cause.** The scheduler forgot a version whose manifest it could not read. A new request, a grant or a trial had it read again, but a request that was already open did not.

**Fix.** A manifest that could not be read is asked for again each second, while its version has open requests.

**Test.** `TestOpenRequestsAreServedOnceTheirManifestIsBack`, in `internal/role/scheduler`. It fails without the fix.

**Cost.** While a manifest is missing or wrong, the scheduler reads it, logs an error and looks through the open requests once a second.
