# ST6. A new retention kept old outcomes for another whole period

**Found by** an independent test of the stores.

**How it showed.** A cluster with no retention was given one of 40 s. An outcome that was then 44 s old went at 85 s.

**Cause.** Ages come from a keeper's marks, and no keeper ran without a retention. Marks were also a 25th of the retention apart, which is too coarse for a shorter one.

**Fix.** Keepers always run, and mark each new head that they see. Marks are thinned to a 25th of their own age, so they suit any later retention.

**Test.** `TestANewRetentionCountsTheAgesSoFar` and `TestFewMarksGiveEveryAgeToWithinA25th`.

**Cost.** Every scheduler writes a few hundred marks at most, once a second at first and once a minute after its first hour.

**What is left.** History that an earlier release stored with no retention has no marks, and ages from the upgrade. Only its dates could say more, and a wrong clock must delete nothing early.
