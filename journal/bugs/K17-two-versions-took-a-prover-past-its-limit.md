# K17: two versions took a prover past its limit

An independent review of 09d26a3 found this bug.

**How it showed.** With a limit of 2,048 MiB and two versions of the 60M model, a prover peaked at 2,205 MiB. A kernel would have killed it, and then its successor.

**Cause.** The first two versions were loaded whatever their size. Each takes about 550 MiB, and the tasks had been promised 1,024.

**Fix.** A prover says how much two versions may take: its limit, less its tasks' share and 256 MiB. It is given a second version only if both fit. Otherwise the versions take turns (K8).

**Test.** `TestTwoVersionsThatAProverCannotHoldTakeTurns`, and `TestAFloodOfTwoVersionsKeepsAProverWithinItsLimit` in `make check-floods`.

**Cost.** A prover needs about 3 GiB to roll out the 60M model under load. With less, a publication fails unless the version in use is idle, and two versions in use are each busy about half of the time. The boundaries that a prover keeps are not in that sum, and the largest batches were not tried under a limit.
