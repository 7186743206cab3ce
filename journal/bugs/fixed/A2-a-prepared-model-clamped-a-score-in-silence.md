# A2: a prepared model clamped a score inside, and said nothing

**How it showed.** An independent review prepared a linear model on 400 samples that lacked the rare category "fire". A fire claim scored 14,043 for 90,200. A byte of 200, after samples of 0 to 4,
gave 9.2 for 300.7, and a Poisson model gave 42 for 122 on inputs that were all in range. Nothing was reported as saturated.

**Cause.** The samples alone set the range of every activation and output, and only the card's readings could report a clamp.

**Fix.** It has three parts.

1. A last sum is no longer quantized. The receipt holds it whole, and the card computes any `Exp` or `Sigmoid` after it. So a linear model has no clamp but its inputs'.
2. `extremes.py` tries every category and each byte's limits, and the ranges are widened to hold what they lead to. `prepare` raises the precision until the samples are as accurate as before, or at least within 0.5%.
   With bytes of 0 and 1 as samples, room for 255 took their error from 0.2% to over 2%, even at 16 bits. So as a last step an activation spills: what exceeds the samples' range gets codes and a product of its own.
   If none will do, it tries ranges of at most 16 times the samples', and then the samples' own, and its report says so.
3. The file lists every activation that can be clamped, and the importer proves one more code, which says whether any was. Verifiers, gateways and clients report it as saturation.

The first version of the third part skipped any tensor that the card computes, and took bytes for such. The test of bytes caught that.

**What is left.** At first only sums, `Relu` and `Clip` could spill, since any other function was a table of 16 bits. In a model that spills, a smooth function now takes its sum unrounded, and spills too.
A model of over 2^20 weights can't, nor can a product of two activations, a normalization, a softmax, or a function that jumps or isn't defined everywhere. There a category or a byte that takes its operand beyond some tens of times
the samples' values is still clamped, though it is reported. With spilling that limit is some hundreds, since a sum has 28 bits. The report measures only the samples: with room for 255 times their values, requests of about ten times them were off by up to 5% of their scores' RMS.
The search is exact for sums. Behind other functions, and in models too large to try each value in each place, it is an estimate, and what it misses is reported.
A file from `quantize_static` was not watched, which is A44.

An independent review broke this fix in two ways: the Python package's `verify` dropped the flag (A45), and the wider ranges made `prepare` refuse some models that it had taken (A43).

**Test.** `test_a_category_that_no_sample_has_is_scored`, `test_any_byte_is_scored` and `test_a_poisson_model_scores_all_inputs_that_are_in_range` demand the right score and no warning.
`test_an_activation_that_saturates_is_reported`, `test_a_category_that_there_is_no_room_for_is_reported` and `TestAWatchedActivationSetsTheFlagAtItsEnds` check the flag, and `TestAForgedFlag` attacks it.
`test_any_function_scores_bytes_that_are_hundreds_of_times_the_samples` tries seven functions. `test_a_product_of_activations_scores_bytes_that_are_hundreds_of_times_the_samples` was expected to fail.

**Cost.** The card has a new field, `flag`, which only such models have, and a done outcome may have `saturated`. By `model inspect`, a batch of 1,024 of the tests' models costs up to 10% more for linear models and perceptrons,
10 to 25% for transformers, and 25 to 55% for recurrent networks. A model that must split or spill has two or three times the weights. `prepare` takes up to ten times as long. A last sum takes four bytes a value in a receipt, where it took one or two. Files must be prepared again to gain any of this.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
