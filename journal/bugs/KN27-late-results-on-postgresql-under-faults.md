# KN27. Results are late under repeated outages of the storage

[An independent check of the promises](../promises-checked.md) found this, and **it is open**.

**How it shows.** With the seeds 36108 and 36113 of `recorder.py --external`, 135 of 689 and 184 of 588 requests were late. Several runs shared three cores. Played again side by side on three cores, the first made 79 of 815 late, and the second none of 701.

**Cause.** The first has 13 faults of the database or the bucket in 120 s, and the promise of a deadline excuses those. But they cost more than their length. A scheduler resigns when a heartbeat has failed for 6 s, so that its provers are free if it is the one that is cut off. It then drops every proof that it has, though most often it is elected again. Six terms ended so in that run. With those and the schedulers' own faults, 21 of its 38 batches were proved two to four times.

| Option | Why it was not built |
|---|---|
| Wait longer before resigning | A scheduler that is cut off would keep its provers from its successor for as long |
| Send the provers away, but keep the term until the storage names another holder | This removes the cause. It adds a state to the election, in which the planner must neither count the provers' silence against them nor grant room. That needs the simulator and the fault tests behind it |

**Test.** `TestAShortOutageOfTheStorageLosesNoProof` is expected to fail.
