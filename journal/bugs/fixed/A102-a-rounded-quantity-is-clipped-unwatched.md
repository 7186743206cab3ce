# A102: a rounded quantity was clipped to one unit, and not watched

An independent tester found it around the fix for A91.

**How it showed.** `Clip(Floor(sum) - limit, 0, 1)` gave 1 for 0, or 0 for 1, in 92 of 200 requests whose sum was nearly whole, with no mark and no warning. Written with `Greater`, the same requests are marked.

**Cause.** `doubts._is_quantity` lets a value pass through `Add`, `Max` and `Min`. One unit is judged beside the rounded value, though it can be all of the output's range.

**Fix.** `doubts._slight_jump` follows the jump to the outputs, with a bound on how far it can move each value on the way. It is slight only if it is under 1% of the range of every one of them. A `Max` or a `Min` is followed only where no column can hide in the range of the others.

**Test.** `test_a_rounded_quantity_that_is_clipped_to_one_unit_is_reported`.

**Cost.** A rounded quantity of several columns that is added to another value and then bounded is watched, and may mark many results. `prepare` warns of that.
