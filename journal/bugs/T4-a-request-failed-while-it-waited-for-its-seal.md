# T4: a request failed while it waited for its seal

An independent review found this bug, by reading, and an independent tester on real processes.

**How it showed.** In the simulator, a request whose batch was proved failed at twice the deadline while the seal was still to come. So did one that waited behind it. A seal may take a minute, whatever the deadline.
With a twentieth of a core for the scheduler's gateway and a deadline of 30 s, 28 of 49 accepted requests failed. With the fix none of 67 did.

**Cause.** Only the provers' tasks counted as progress.

**Fix.** So does a late batch's wait to be sealed and stored. The scheduler resigns if either takes too long, so the wait has a bound.

**Test.** `TestARequestDoesNotFailWhileItWaitsForSeals`.

**Cost.** If a late batch's seal fails, its requests fail two deadlines later. A scheduler that is merely slow still keeps its office, unless a seal takes over a minute, since a successor may be no faster.
What it had accepted is then late, and new requests are answered busy. That is open, and `TestASchedulerResignsIfEverySealOutlastsTheDeadline` is marked as expected to fail.
A fix must also change the case of `TestASchedulerResignsOverASealThatTakesTooLong` that lets a seal take 59 s under a deadline of 20.
