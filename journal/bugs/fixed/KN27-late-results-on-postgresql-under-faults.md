# KN27. Results are late under repeated outages of the storage

[An independent check of the promises](../../promises-checked.md) found this, and it is fixed.

**How it shows.** With the seeds 36108 and 36113 of `recorder.py --external`, 135 of 689 and 184 of 588 requests were late. Several runs shared three cores. Played again side by side on three cores, the first made 79 of 815 late, and the second none of 701.

**Cause.** The first has 13 faults of the database or the bucket in 120 s, and the promise of a deadline excuses those. But they cost more than their length. A scheduler resigns when a heartbeat has failed for 6 s, so that its provers are free if it is the one that is cut off. It then drops every proof that it has, though most often it is elected again. Six terms ended so in that run. With those and the schedulers' own faults, 21 of its 38 batches were proved two to four times.

**Cure.** An outage ends no term. The scheduler says that it is in doubt, so provers leave for any scheduler that is not, and the planner counts nothing against them meanwhile.
Waiting longer before resigning would have kept the provers of a scheduler that is cut off from its successor. See [noticing faults](../../noticing-faults.md).

**Test.** `TestAShortOutageOfTheStorageLosesNoProof` and `TestAnOutageEndsNoTerm`.
