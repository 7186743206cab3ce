# C41: each new scheduler began the counts again

An independent review found this bug in the fix for P3.

**How it showed.** A request with no prover was still open long after forty deadlines, while the scheduler's gateway was restarted every half deadline.

**Cause.** The counts were not saved, and a gateway that has just started believes at most 38 deadlines of a request's age.

**Fix.** The handover has the counts and the ages of the oldest late requests, and the next scheduler goes on from them.

We left three delays, since each guards a request that could be proved. Counts that are over a deadline old are ignored, but for the far bound of T21: after a restore or a long outage the provers need time to return. A saved count leaves
a deadline of served time (T1). And the time between the last save and the new term is not counted. Requests beyond the 2,048 oldest are saved only once those have ended.

**Test.** `TestANewGatewayGoesOnFromTheSavedCounts`, and the scene `forty`.

**Cost.** While any request is late, the stores get up to about 200 KiB eight times in a deadline.
