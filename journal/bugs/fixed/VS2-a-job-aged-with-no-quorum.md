# VS2. A job aged while the stores had no quorum

**Found by** an independent test of the fixes to the stores.

**How it showed.** Two stores waited 30 s for the third, under a retention of 20 s. A job's results got 503 throughout, and 404 soon after.

**Cause.** The fix of [KN12](KN12-results-expired-during-an-outage.md) counted the time under a lease. A majority grants one with no quorum, but a job can't be read then.

**Fix.** A gateway's stopwatch runs only while it has both.

**Test.** `TestNoOutcomeAgesWhileTheStoresHaveNoQuorum`.

**Cost.** The first two seconds of an outage still count, as calls wait through those.
