# KN21. Work was refused for minutes after a restore

**Found by** one run of `make run-cold`, on 0.9 of a core. It is still open.

**How it showed.** For four minutes after a restore, the scheduler refused work and made batches of one to four requests.

**What we tried.** We played six restores under that load, with two seeds, on one core. The longest time with no acceptance was 39 s, which includes the restore itself.

One lead is left. Just after a takeover, three of four provers counted as stragglers, and a batch of four rows was forecast to take 200 s. It took 11 s. Admission goes by such forecasts, but that one passed within 20 s.

**Shown in simulation.** We played 700 starved clusters through slow spells and a restart, half of them with their measurements lost. With 0.3 of a core or more for the provers, none of 300 refused most of its load for 40 s afterwards.
With 0.1 to 0.4, the smallest batch takes up to a third of the deadline, and the slowest of those refuse for minutes with or without a fault. But 12 of 400 had refused nothing before, and then refused most of their load for 60 to 100 s. We traced four:

- Provers that were first timed in the slow spell seemed slower than their peers. They got no task, and so were not timed again for two minutes.
- The measured shortfall fades over a minute.
- Few tasks run while most work is refused, so the estimates move slowly.

**What failed.** Timing a prover again after 15 s, if it had been timed only a few times, left 9 such clusters in place of 12. It was undone.

**What helped.** With [DES8](fixed/DES8-provers-are-judged-against-the-fastest.md)'s first cures, 13 of 100 seeds of the test showed it, where 32 had.

**Test.** `TestAStarvedClusterSoonTakesItsLoadAgainAfterASlowStart` is marked as expected to fail. We can't be sure that the real run had this cause.
