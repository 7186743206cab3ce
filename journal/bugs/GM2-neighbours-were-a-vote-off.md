# GM2. Neighbours were a vote off, with no mark

An independent test of the last fixes to `prepare` and the clients found it. **It is open**, as part of [EM2](EM2-some-sums-have-no-error.md), and is in 0.2.0 too.

**How it showed.** By Manhattan's distance on scaled counts, up to 4 of 500 ordinary requests differed from ONNX Runtime. By Euclid's in 300 columns, 1 of 500 did.

**Cause.** Those distances are neither added in order nor given an error. EM2's page has the attempt that failed.
