# A94, A96: some near ties are not watched

These are open. An independent tester found them around the fixes for A53 and A50.

**How it showed.** Each of these had no mark.

- A94: with `d = a - b`, `Relu(d) - Relu(d - 1)`, `d / (1 + Abs(d))` and `Atan(d)` were over 0.5 off in 40 to 88% of near ties. So was `Sigmoid(a - b)` in some, where the amounts reach 100,000 but are within 1,000 of each other.
- A96: with 400 equal inputs and no hidden layer, `Softmax(s)[0] > 0.5` was wrong in 7 of 60 requests, and `ReduceMax(s) > 0.5` in 50.

**Cause.** A94: `Quantizer._is_steep` needs bounds that calibration can derive, and looks at the step of the operand's codes, not at its error. A96: `Quantizer.rounding` knows only sums of inputs.

**Test.** These are expected to fail: `test_a_steep_function_is_reported_however_it_is_written`, `test_a_sigmoid_of_two_amounts_that_are_near_each_other_is_reported` and `test_rounding_errors_that_add_up_are_reported_behind_a_softmax_or_a_maximum`.
