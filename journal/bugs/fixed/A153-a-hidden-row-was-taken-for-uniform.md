# A153 and L60: samples that broke a mask's guard without harm took that guard away

L60 is fixed, and A153 is partly fixed.

**How it showed.** The author of the fix for L40 saw that samples which hide rows evenly left a row that is hidden unevenly unmarked (A153).
An independent tester then got verified scores that ignored a bonus of 10,000, in a file that was quantized already, and in one whose flagged samples had the favoured class anyway (L60).

**Cause.** A guard was left out if the samples that broke it had the right outputs. That can be chance, and a quantized file was compared with itself.

**Fix.** The outputs' agreement is no longer enough. It is still needed ([L70](L70-a-hidden-row-passed-though-samples-showed-it-wrong.md)).

- The guard against a raised score always stays.
- `prepare` counts how often each huge constant is in each place. If samples hide whole rows, such a row passes only if the model makes it uniform too: its counts are equal, their sum is finite, and float32 has lost its scores.
- If samples have other hidden rows, those get random weights. Unless every output then stays the same to the bit, and so do the scores behind a class, the guard stays. Otherwise it is lifted from those rows' positions alone.

**A fix that failed.** Lifting the guard wherever the samples' outputs were right left 14 of 83 random masked models wrong, since a row can be uniform by chance. With the trial of other weights none of 62 was.

**What is left (A153).** A row is not watched if samples hide it in a way that is not uniform, and all of those ignore it. A request that hides it and does use it gets uniform weights, with no mark.
Marking it always would mark every text that is padded on the left, in a model that adds its padding's mask to a causal one.
We have not tried computing such a row as the model does, over the places that are hidden least. That would leave the rows that the model makes NaN, and those whose scores float32 loses only in part.

**Test.** `test_a_row_that_is_hidden_unevenly_is_reported_though_the_samples_hide_rows_evenly`, `test_a_row_that_two_masks_hide_is_reported_unless_it_is_uniform`, `test_a_hidden_row_is_excused_only_where_the_samples_ignore_it`,
`test_a_raised_score_is_reported_though_the_samples_show_no_harm_in_it` and `test_a_rule_is_not_excused_by_a_class_that_the_samples_have_anyway`. `test_a_hidden_row_that_only_a_request_uses_is_right_or_reported` was expected to fail.

**Cost.** A model whose samples hide whole rows has a few more watched tensors, and must be prepared again. A hidden row that is right may be marked: one at a position where no sample hides it, one whose uniformity `prepare` can't show, and any in a softmax of constant scores.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
