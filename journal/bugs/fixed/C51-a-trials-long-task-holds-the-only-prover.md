# C51: a trial's long task holds the only prover

We found it in the simulator, by attacking the fix for [C50](C50-trials-made-accepted-requests-late.md). It showed before that fix too.

**How it shows.** A model is published on one prover of one core, and the first task of its trial takes 90 s, which is the deadline. Nine requests that were accepted just before it take up to 101 s. None fails.

**Cause.** Their batch was still filling, within the target, so the trial found the prover idle. A task that has begun is not interrupted.

**Fixes that failed.** We judged each on 48 simulated publications of models that cost 4 to 16 times their predictions, on one or two provers. With no fix, ten of those make 484 requests late in all, and none fails.

| When a request is at risk, a trial's task that has had a quarter of the deadline | Late | Publications that had none late before | Failed |
|---|---|---|---|
| is cancelled, and the time that it has had is taken as a measurement | 78, in 11 publications | 4 | 0 |
| counts as late, so that the request's tasks run beside it | 597, in 9 | 5 | 8 |

Both pass this bug's test, but move the lateness to other cases. Three variants that cancel sooner, and give the measurement more weight, made over 1,300 late, and under one of them nine trials never ended. All were undone.

**Fix.** A trial is now standard work, beside which a live task may start. And it gives way to a late batch too, unless that is stuck: it used to take the prover again between that batch's stages.
The 48 publications were not run again.

**Test.** `TestATrialsLongTaskMakesNoRequestLate`.
