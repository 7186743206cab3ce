# C25: the referee's memory had no bound

An independent review of 09d26a3 found this bug, by reading.

**How it showed.** To settle a dispute, the scheduler kept all the boundaries of up to 256 rows, which a class may size for provers of many GiB. It also kept the model of each version
that had had a dispute in the last 10 s, outside the gateway's budget.

**Cause.** The referee ran a chunk as a prover does.

**Fix.** It keeps at most 64 MiB of a chunk's boundaries at a time, or one of them. It holds one model, only while it has work, and borrows the import's memory from the tenants as a publication does (K5).

**Test.** `TestTheRefereeKeepsFewBoundariesAtATime` and the end of `TestTheSchedulerConvictsTheProverOfAFalseSlice`.

**Cost.** A chunk with more boundaries is run several times, and each dispute that finds the referee idle imports the model again.
