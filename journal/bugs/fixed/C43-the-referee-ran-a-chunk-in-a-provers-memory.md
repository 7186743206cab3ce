# C43: the referee ran a chunk in a prover's memory

An independent review found this bug in the fix for C25, by reading.

**How it showed.** For a layer of 16,000 values, a forward pass of the referee's allocated about 110 MiB besides its boundaries. The prediction for a prover goes up to 512 MiB.

**Cause.** The referee ran as many rows at a time as a prover does.

**Fix.** It runs as many as are predicted to take 64 MiB, and at least one. That passes 64 MiB only if a single request has a tensor of over two million values.

**Test.** `TestTheRefereeRunsAWideModelAFewRowsAtATime`.

**Cost.** None was measured.
