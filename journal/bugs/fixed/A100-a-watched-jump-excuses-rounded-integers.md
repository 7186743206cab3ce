# A100: a watched jump excused integers that were rounded

An independent tester found it around the fix for A90.

**How it showed.** With `a` and `b` of int64 up to a million, the output was `Min(Abs(a - b), 200)` times a flag that compares a sum of floats. Gaps of 10 to 190 were verified as 0 or about 135, with no mark and no warning. Without the flag the model is refused.

**Cause.** `ports._integers` accepts rounded integers if any ancestor of the output is watched, even one that has nothing to do with them.

**Fix.** One rule replaces the excuse. An integer is listed as inexact once it is rounded, and so is all that is computed from it. Only a watched `ArgMax`, or a watched function that stays the same between its jumps, takes its own result off the list, since a result on the wrong side is marked. An output of integers of any type must be off the list, or `prepare` tries more bits and then refuses the model.

The same rule showed three relatives, which are fixed with it:

- An index that was computed from rounded integers picked another row in silence. It is refused.
- A `ReduceMean` of integers was not truncated. It is now, and any other operator that rounds integers in its own way, such as `ReduceL2`, is refused. Only bytes that are resized or pooled are still taken for floats, and no output of integers may come of them but through a jump.
- `_choose` could go back to a precision that had been refused as inexact, if the last one was no better than some earlier one.

**Test.** `test_an_output_of_rounded_integers_is_refused_beside_a_watched_comparison`, `test_an_index_of_rounded_integers_is_refused`, `test_a_mean_of_integers_is_an_integer_and_their_root_is_refused` and `test_a_precision_that_was_refused_is_not_chosen`. `test_an_output_of_integers_is_prepared_if_only_watched_jumps_read_those_that_are_rounded` shows what is still taken.
The rule is only as good as the watch. While that measured its margin on the samples, `Min(Abs(a - b), 200) > z` was still wrong in silence, since the cap hid the error in every sample. The bound that fixed A96 closed that: `test_a_capped_gap_of_wide_integers_is_compared_rightly_or_reported`.

**Cost.** Some models that were prepared, with wrong outputs, are refused. No model of the zoo is.
