# YX4. An old object that nobody wanted ended readiness

**Found by** an independent test of the fixes to external storage.

**How it showed.** The bucket answered 500 for the oldest segment. New work was scored, but `status` and `/v2/health/ready` said not ready. If that read only took 2.5 s, a retention of 20 s deleted nothing.

**Cause.** The read that [looks for an outage](UC1-results-aged-while-their-bucket-was-down.md) counted as a stuck transfer, and was allowed only a 50th of the retention.

**Fix.** The reads that age and delete outcomes are marked as unasked, and are never stuck. That one may take a minute.

**Test.** `TestAReadThatNobodyAskedForIsNeverStuck`.

**Cost.** None. Nothing ages while that object gives no answer, and the gateways' logs say so.
