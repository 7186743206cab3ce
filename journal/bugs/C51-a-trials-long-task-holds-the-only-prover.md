# C51: a trial's long task holds the only prover

This bug is open. We found it in the simulator, by attacking the fix for [C50](C50-trials-made-accepted-requests-late.md). It showed before that fix too.

**How it shows.** A model is published on one prover of one core, and the first task of its trial takes 90 s, which is the deadline. Nine requests that were accepted just before it take up to 101 s. None fails.

**Cause.** Their batch was still filling, within the target, so the trial found the prover idle. A task that has begun is not interrupted.

**What might fix it.** The task could be cancelled when a request is at risk. But a cancelled task measures nothing, so requests would be admitted behind the same wrong guess, and the trial might never end. We have not tried that.

**Test.** `TestATrialsLongTaskMakesNoRequestLate` is marked as expected to fail.
