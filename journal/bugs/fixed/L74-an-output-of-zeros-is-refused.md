# L74: an output that is exactly 0 for all samples is refused

It came with the fix for [A160](A160-samples-with-one-score-measured-nothing.md).

**How it showed.** An independent tester's model of a rare event had a `Relu` of its logit as a second output. No sample had the event, and the whole file was refused. It had been prepared before, with right results.

**Cause.** The bound on the output's error is held to 5% of its size, which is 0. How far the samples are from the threshold doesn't count.

**What was tried.** No fix. Samples in which the event occurs avoid it.

**Test.** `test_an_output_that_is_exactly_zero_for_all_samples_is_prepared` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
