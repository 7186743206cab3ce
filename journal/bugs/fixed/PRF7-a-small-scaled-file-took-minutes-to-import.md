# PRF7. A small scaled file took minutes to import

**Found by** an independent test of the proofs.

**How it showed.** A file of 1.9 MB with 16,000 sums was neither imported nor refused in two minutes.

**Cause.** A range was charged one unit for each channel, and takes some tens.

**Fix.** Each channel and each row of a constant is charged 32. That file is refused after 11 s.

**Test.** `TestARangeIsChargedForEachChannel`. That failed before the fix.

**Cost.** None. No commitment changes.
