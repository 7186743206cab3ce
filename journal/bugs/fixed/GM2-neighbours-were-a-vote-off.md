# GM2. Neighbours were a vote off, with no mark

An independent test of the last fixes to `prepare` and the clients found it. It was part of [EM2](EM2-some-sums-have-no-error.md), and was in 0.2.0 too.

**How it showed.** By Manhattan's distance on scaled counts, up to 4 of 500 ordinary requests differed from ONNX Runtime. By Euclid's in 300 columns, 1 of 500 did.

**Cause.** Those distances are neither added in order nor given an error. EM2's page has the attempt that failed.

**The cure, in 0.3.0.** As EM2's: each distance is exact and rounded once, in the proof and in ONNX Runtime's run of the prepared file. See `test_manhattans_distance` and `test_neighbours_in_three_hundred_columns`. [The journal](../../prepare-without-guards.md) has the figures.
