# REC4. A retired version could not be published again after a restart

**Found by** an independent check of clients' records.

**How it showed.** `model publish` exited 1 after 20 s, and said that the stores had lost the weights. The provers loaded them 10 s later.

**Cause.** A restarted prover failed to load the retired version, and left it alone for 30 s. A trial waits only 20 s for a prover.

**Fix.** If a prover has failed to load a version before its trial begins, the trial waits those 30 s more. The scheduler still places a retired version for ten minutes, and the provers still log that they can't load it.

**Test.** `TestATrialWaitsForAProverToTryAgain` failed before the fix. The case that first showed the bug passes.

**Cost.** Such a publication takes up to 30 s longer, whether it succeeds or not.
