# SS2. A job with no loaded line could still age while it waited

An independent reader of [KN34](KN34-an-hour-without-provers-failed-accepted-work.md)'s fix suspected this, and a test confirmed it. If another request failed during a stranded job's first deadline, the job's time was never held.

**Cause.** The search for the next expiry left out the jobs' unloaded lines, so nothing looked at them again.

**Fix.** It includes them.

**Test.** `TestAWaitingJobHoldsTheTimeAfterAnotherRequestHasExpired`.
