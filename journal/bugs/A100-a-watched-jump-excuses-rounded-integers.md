# A100: a watched jump excuses integers that were rounded

This is open. An independent tester found it around the fix for A90.

**How it showed.** With `a` and `b` of int64 up to a million, the output was `Min(Abs(a - b), 200)` times a flag that compares a sum of floats. Gaps of 10 to 190 were verified as 0 or about 135, with no mark and no warning. Without the flag the model is refused.

**Cause.** `ports._integers` accepts rounded integers if any ancestor of the output is watched, even one that has nothing to do with them.

**Test.** `test_an_output_of_rounded_integers_is_refused_beside_a_watched_comparison` is expected to fail.
