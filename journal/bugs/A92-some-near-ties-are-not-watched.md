# A92, A94, A96: some near ties are not watched

These are open. An independent tester found them around the fixes for A73, A53 and A50.

**How it showed.** Each of these had no mark.

- A92: with `d = a - b`, `Where(d > 0, Ceil(d / 1000), 0)` was on the wrong side in 167 of 400 near ties. `Where(s > 0, Sign(s), 0)` of a sum was watched before the fix for A73, and is not since.
- A94: `Relu(d) - Relu(d - 1)`, `d / (1 + Abs(d))` and `Atan(d)` were over 0.5 off in 40 to 88% of near ties. So was `Sigmoid(a - b)` in some, where the amounts reach 100,000 but are within 1,000 of each other.
- A96: with 400 equal inputs and no hidden layer, `Softmax(s)[0] > 0.5` was wrong in 7 of 60 requests, and `ReduceMax(s) > 0.5` in 50.

**Cause.** A92: `doubts._near_jumps` tries one jump at a time, while the others have their values on the edge, where they hide it. A94: `Quantizer._is_steep` needs bounds that calibration can derive, and looks at the step of the operand's codes, not at its error. A96: `Quantizer.rounding` knows only sums of inputs.

**Test.** These are expected to fail: `test_two_jumps_at_one_place_are_reported`, `test_a_steep_function_is_reported_however_it_is_written`, `test_a_sigmoid_of_two_amounts_that_are_near_each_other_is_reported` and `test_rounding_errors_that_add_up_are_reported_behind_a_softmax_or_a_maximum`.
