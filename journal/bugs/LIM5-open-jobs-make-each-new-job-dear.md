# LIM5. Open jobs make each new job dear for the stores

**Found by** an independent test past the limits of 0.3.0. It is open.

**How it shows.** With 9,400 jobs open, 150 small jobs a second took another tenant's in-line median from 0.8 to 12 s.

**Cause.** At each change of a job, the stores list all the open jobs' pieces for the syncer, decode all uploads, and send the scheduler all the open jobs' numbers.

**What would cure it.** Send changes, and not lists.

**Test.** `TestTheNewsOfOneJobDoesNotGrowWithTheOpenJobs` is marked as expected to fail. It shows only the last of the three.
