# A93, A97: the report misjudges rows with small inputs

An independent tester found them around the fixes for A51 and A70.

**How it showed.** A93: in `loss + fee`, a quarter of the losses were 0 and the others millions. Totals of 50 to 500 were thousands off, at 8 bits, with no miss. A97: `Tanh` of probabilities that are often nearly 0 was called not accurate, though no value was 0.001 off. Apart from that, a cast of four clipped sums to bytes marked 155 of 200 right results, of which `prepare` warned.

**Cause.** A93: `calibrate._bands` leaves out zeros, so those rows are no group, and the large rows set the RMS and the median. A97: a group's error is held to its own size, however small that is, which the fix for A51 brought in.

**Fix for A93.** Rows are also grouped by the last sum before each output. It is small whether a large input is 0 or is cancelled by another, so neither needs a rule of its own. `prepare` takes more bits for such rows, and reports a miss if they are still over 5% off, as they are where a `ReduceSum` of millions must share 16 bits with hundreds. That model may now cost more to prove.

**Why A97 stayed open.** Its small rows really are up to 100% off. Multiply its inputs and outputs by ten million, and it is A93: totals of hundreds that are lost beside millions. The file doesn't say whether its numbers are probabilities or amounts, so a floor under the sizes would hide both.

**Test.** `test_rows_in_which_a_large_input_is_zero_are_scored_rightly_or_reported` and `test_rows_in_which_large_inputs_cancel_are_scored_rightly_or_reported`. `test_inputs_that_are_nearly_zero_make_no_miss` was expected to fail.

**What ended A97.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
