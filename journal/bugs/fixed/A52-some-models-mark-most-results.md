# A52: some prepared models mark most of their results as saturated

**How it showed.** The author of the fix for A74 left this part of it open. A linear classifier whose samples have 1% of amounts in the millions marks 172 of 200 ordinary results, whose classes are right. A small GPT-2 with random weights marks 11 of 16.

**Cause.** An `ArgMax` is watched in one set of codes, which has to hold the largest sample's values. A model that gives a token for each position is marked if any of them nearly ties.

**Why it stayed open.** The fix for A74 is the attempt that was made. Splitting took a fifth off GPT-2's margin, and no mark away. Finer codes for the classifier would need a margin that grows with the request's own amounts, or a large request could fall on the wrong side unmarked.
`prepare` warns of such a model.

**Test.** `test_a_classifier_with_a_few_large_samples_marks_few_results` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
