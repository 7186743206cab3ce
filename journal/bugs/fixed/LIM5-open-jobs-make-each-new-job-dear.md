# LIM5. Open jobs made each new job dear for the stores

**Found by** an independent test past the limits of 0.3.0.

**How it showed.** With 9,400 jobs open, 150 small jobs a second took another tenant's in-line median from 0.8 to 12 s.

**Cause.** At each change of a job, the stores listed all the open jobs' pieces for the syncer, decoded all uploads, and sent the scheduler all the open jobs' numbers.

**Fix.** A store remembers which jobs its latest commands changed, and tells the scheduler of those. It looks an upload up by its number. The list of pieces serves only repairs, so it is read in a fiftieth of the time. The same case now takes that median from 0.9 to 1.2 s.
On PostgreSQL the follower still reads the open jobs' numbers at each change, and passes on the difference. Admission does not charge a job for the stores' time.

**Tests.** `TestTheNewsOfOneJobDoesNotGrowWithTheOpenJobs`, `TestNoNewsOfAJobIsMissedInSilence`, and "a follower hears of jobs" on both kinds of storage.

**Cost.** A scheduler that turns to a store which has restarted since the scheduler's last news of jobs lists the open work again. A store may begin to fetch a missing piece up to 2 s later.
