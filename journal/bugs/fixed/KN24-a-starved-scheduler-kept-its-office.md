# KN24. A starved scheduler kept its office

An audit of what the project had admitted listed this. With a fiftieth of its processor time, a scheduler stayed elected beside a healthy one, and up to 42% of a light load was refused.

**Cause.** It resigned only if one tick took 10 s, and a few short wakings were enough for its heartbeats.

**Fix.** Every scheduler, elected or not, measures how late it wakes. If the elected one has waited for two thirds of the last 5 s, it lowers its reach by one, so a rival takes over. It does so at most once in five minutes, or two that are overloaded by the work itself would keep changing places. A rival of 0.2.0 understands the lower reach too.

**Test.** `TestAStarvedSchedulerGivesWay` and `TestOnlyALastingLackOfTimeIsStarvation`.

**Cost.** An idle scheduler wakes forty times a second. A very crowded machine may have one needless election for each scheduler in five minutes.
