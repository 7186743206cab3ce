# A92: two jumps at one place hid each other

**How it showed.** An independent tester broke the fix for A73. With `d = a - b`, `Where(d > 0, Ceil(d / 1000), 0)` was on the wrong side in 167 of 400 near ties, with no mark. `Where(s > 0, Sign(s), 0)` of a sum had been watched before that fix.

**Cause.** `prepare` tried the outcomes of one jump at a time, while the others had their values on the edge, where they hid it. An outcome that was NaN on the edge, as `d / Abs(d)` is, was ignored.

**Fix.** The function is also computed with the outcomes that all its jumps have just before the edge, and just after it. An edge at which only some outcomes are NaN is watched.

**Test.** `test_two_jumps_at_one_place_are_reported`, `test_two_jumps_of_a_sum_at_one_place_are_reported` and `test_two_comparisons_that_make_no_jump_are_not_reported`.

**Cost.** A continuous function whose one branch is NaN on the edge is now watched there. Files must be prepared again.
