# KN21. Work was refused for minutes after a restore

**Found by** one run of `make run-cold`, on 0.9 of a core. It is still open.

**How it showed.** For four minutes after a restore, the scheduler refused work and made batches of one to four requests.

**What we tried.** We played six restores under that load, with two seeds, on one core. The longest time with no acceptance was 39 s, which includes the restore itself.

One lead is left. Just after a takeover, three of four provers counted as stragglers, and a batch of four rows was forecast to take 200 s. It took 11 s. Admission goes by such forecasts, but that one passed within 20 s.
