# C50: trials made accepted requests late

The project's own simulations found this bug, in world 44852 ([K9](../K9-worlds-were-late-or-refused-a-light-load.md)).

**How it showed.** One request of nine took 95 s of a deadline of 90, with no prover lost or slowed. Publishing a model that costs 16 times its prediction, beside a light load, made one take 170 s.

**Cause.** A trial kept its place by age, though its cost is only a guess until it is done. In that world requests were admitted behind a trial that seemed to need about 40 s more, and took 63.
Two younger trials then started tasks between the stages of the last request's batch, so its join and root shared the only prover, and took 14 s in place of 4.

**Fix.** A trial gives way to a request that is forecast to take over 86% of the deadline, which is the mark at which admission's slack ends. If the trial is ahead, it goes to the end of the line.
If it is behind, it gets no task until that batch is proved. The second rule lapses once a batch is late, or a stream of requests that can't be proved would stop all publishing.

**Tests.** `TestATrialThatIsDearerThanPredictedMakesNoRequestLate` and `TestAWorldOfDearVersionsIsOnTime` fail without the fix. `TestRequestsThatCannotBeProvedStopNoTrial` fails if the second rule does not lapse.
Of 48 simulated publications of very dear models beside a light load, four made a request late before, and one does now ([C51](C51-a-trials-long-task-holds-the-only-prover.md)). None of this was run on real processes.

Of 860 new worlds from 50,000 up, four fail with the fix, and those fail in the same way without it (K9). The fix changes the events of about one world in seven. Worlds 31,000 to 31,999 were not run again.

**Cost.** Publishing can take longer on a full cluster. Of 16 simulated publications beside a flood, one took 75 s in place of 36, and the others were within 7 s of what they had been.
