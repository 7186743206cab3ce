# SC1. A bulk job was late behind a night's job

An independent test of the scheduler sent ten lines that were due in 20 s, beside 200,000 that were due in a day. They took 46 s.

**Cause.** The night's loaded lines kept their places, and no forecast counted them. It also had far too many, since full batches were closed for an idle prover that the dispatcher was keeping for live work.

**Fix.** A job is urgent if the loaded lines could make it late. It then loads though its lane is full, has a reserve of memory, and takes its loaded lines and closed batches ahead with it. A first try still took too long, because the night's lines filled its batch to 16,384 rows. So an urgent batch is sized only for the lines that are due within a deadline of its first. No bulk batch is closed for a prover that would not get it.

**Test.** `TestASmallBulkJobIsOnTimeBehindANightsJob` and `TestAJobThatBecomesUrgentTakesItsLoadedLinesAhead`.
