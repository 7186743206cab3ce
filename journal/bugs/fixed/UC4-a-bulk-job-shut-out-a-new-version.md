# UC4. A bulk job shut out a new version

An independent test of the core had a prover with the memory for one version, and a long bulk job. A switch exited 0, and every live request was then refused until the job had ended.

**Cause.** Since the fix of [TC1](TC1-a-switch-starved-an-accepted-bulk-job.md), such a job keeps its version in memory. The check of a switch counted only the active versions.

**Fix.** It also counts those that have over a deadline of bulk work. The switch is then refused, with the reason. Taking turns would not do: this job needed three quarters of the prover's time, and each turn loads two models.

**Test.** `TestASwitchThatABulkJobWouldShutOutIsRefused`.

**Cost.** Where the provers can't hold both versions, a switch or a rollback waits for the long jobs, or for another prover. A shorter job can still have the new version answered busy, for about a deadline.
