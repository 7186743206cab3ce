# SC4. Cancelling jobs of wide rows overfilled the scheduler and the store

An independent test of the scheduler cancelled 480 jobs of 16 images. Both nodes passed 3.5 GiB, of the 2 GiB that each is given, and did so again after each restart.

**Cause.** A cancelled job's lines are read in order to fail them. Those reads were bounded in lines, and not in bytes or in number.

**Fix.** Every read draws on a budget of bytes and of reads (`plan/queue/feed.go`). That of failing lines is 64 MiB. A line's size comes from its piece, since a new scheduler finds the jobs before it has their manifest. The store has no bound of its own: only schedulers ask for so many pieces.

**Test.** `TestCancelledJobsAreReadAFewAtATime/wide`.

**Cost.** Cancelled lines are failed at up to 256 MiB a second.
