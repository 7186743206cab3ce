# A50: a request's rounding errors can pass the margin of a near tie

This bug is partly fixed.

**How it showed.** The author of the fix for A41 attacked it. A model compares the sum of 400 inputs with 5. A request of 400 equal values falls on the wrong side, and is not marked.

**Cause.** The margin is measured on the samples, whose 400 rounding errors mostly cancel. Those of equal values add up.

**Fix.** Where a jump or an `ArgMax` is of a sum of inputs, or of functions of one input each, the margin is at least the sum of the greatest rounding errors of those.

[The fix for A94](A94-some-near-ties-are-not-watched.md) then carried a bound through hidden layers too, with the weights' rounding. It is the margin wherever at most 1,024 roundings lead to the jump.

**What is left.** Beyond that, and behind a normalization, a power, a quotient or an `Exp`, the margin is an estimate, and the report says so. It is widened towards the bound, up to sixteenfold, while that marks at most 3% more of the samples.
We tried the bound there too. Each layer multiplies it by the sum of its weights' sizes, while real errors grow by the root of the sum of their squares. At the last class of a small quadratic discriminant it was 300 times the estimate, and marked 99% of the samples.
In a small GRU it passed the whole range of its gates within some steps. No margin can then both hold for every request and leave ordinary ones unmarked, unless the bound is computed for each request inside the proof. We did not build that, and refusing such models would refuse every transformer.

A last attempt made the bound the margin wherever it is finite. The failing test then passed, but 61% of its samples were marked. Of twelve small models, naive Bayes, the convolutional network and the GRU had every held-out result marked, where they had had one at most.
The three transformers still had estimates, since nothing bounds the error behind a normalization. Eight of the twelve have some estimate, so refusing those would refuse most models. We undid the attempt.

An independent tester's random models gave two more results that were off and not marked, each with a report that says it has estimates. They had other causes:
[A160](A160-samples-with-one-score-measured-nothing.md) and [A161](A161-a-few-large-sums-hid-the-errors-of-the-rest.md).

**Test.** `test_a_request_whose_rounding_errors_add_up_is_reported_near_a_jump`, `test_inputs_whose_rounding_errors_add_up_are_reported_near_a_tie_of_classes` and `test_hidden_values_whose_rounding_errors_add_up_are_reported_near_a_jump`.
`test_rounding_errors_that_add_up_are_reported_where_the_margin_is_an_estimate` was expected to fail.

**Cost.** A linear model of hundreds of inputs has a margin that is up to six times wider, and marks as many times more results. Files must be prepared again.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
