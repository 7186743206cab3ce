# KN24. A starved scheduler kept its office

An audit of what the project had admitted listed this. With a fiftieth of its processor time, a scheduler stayed elected beside a healthy one, and up to 42% of a light load was refused.

**Cause.** It resigned only if one tick took 10 s, and a few short wakings were enough for its heartbeats.

**Fix.** Every scheduler, elected or not, measures how late it wakes. One that has waited for two thirds of the last 5 s lowers its reach by one, so a healthy rival takes over. It stays so for five minutes, or two that are overloaded by the work itself would keep changing places. If all are starved, nothing changes. A rival of 0.2.0 understands the lower reach too.

**Test.** `TestAStarvedSchedulerGivesWay` and `TestOnlyALastingLackOfTimeIsStarvation`.

**Cost.** An idle scheduler wakes forty times a second. A very crowded machine may have one needless election in five minutes.
