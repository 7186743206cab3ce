# SA11. A job that could not be read kept its room

An independent review of [VK1](VK1-a-later-bulk-job-kept-an-earlier-ones-version-out.md)'s fix suspected this, and a simulation showed it. A job with a lost piece kept its version in the only prover's memory, so another version's work was refused.
A standard one also stayed in the backlog, and had light live work refused.

**Cause.** The planner counted every unloaded line as work that it could do.

**Fix.** Once a job's reads have failed for 10 s, its unloaded lines leave every count, and don't age. Its reads go on, whether or not its version is loaded. When one succeeds, all such jobs count again, since an outage may have ended.

**Test.** `TestAJobThatCannotBeReadKeepsNoVersionOut` and `TestAJobThatCannotBeReadTakesNoHeadroom`.

**Cost.** At first the job's room was given away meanwhile ([WK1](WK1-a-jobs-time-was-given-away-during-an-outage.md)).
