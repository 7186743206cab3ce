# A102: a rounded quantity is clipped to one unit, and not watched

This is open. An independent tester found it around the fix for A91.

**How it showed.** `Clip(Floor(sum) - limit, 0, 1)` gave 1 for 0, or 0 for 1, in 92 of 200 requests whose sum was nearly whole, with no mark and no warning. Written with `Greater`, the same requests are marked.

**Cause.** `doubts._is_quantity` lets a value pass through `Add`, `Max` and `Min`. One unit is judged beside the rounded value, though it can be all of the output's range.

**Test.** `test_a_rounded_quantity_that_is_clipped_to_one_unit_is_reported` is expected to fail.
