# WK3. A tight bulk job had light live work refused

An independent test of [KN28](../KN28-later-live-work-can-make-a-bulk-job-late.md)'s fix gave one prover the largest job that it would take. Up to half of another tenant's one request a second was then refused.

**Cause.** Admission could promise a job three quarters of the cluster's time, which left almost none for live work that had not come yet.

**Fix.** Bulk jobs are admitted to at most half. Live batches also begin to grow sooner. And live work whose rows take under 3.5% of the cluster is never refused for a job, even one that has lost time to a fault.

**Test.** `TestTheLargestBulkJobHasNoLightLiveLoadRefused`.

**Cost.** An idle cluster admits less bulk work for a given deadline: a third less with one prover, and about as much with three zones. A live load beyond the reserve is still refused in part: at two thirds of one prover, 2% was.
