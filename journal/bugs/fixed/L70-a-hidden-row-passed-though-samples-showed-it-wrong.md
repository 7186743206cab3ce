# L70: a hidden row passed as uniform though the samples showed that it was not

This bug is partly fixed.

**How it showed.** An independent tester prepared an `Attention` whose samples had two texts padded on the left. Padded rows got the mean of the values, where ONNX Runtime gives 0, and no mark.
So it was with `MultiHeadAttention`, a mask in doubles, and a constant that a temperature makes infinite. All had been marked before the fix for [A153](A153-a-hidden-row-was-taken-for-uniform.md).

**Cause.** That fix replaced the comparison with ONNX Runtime by a rule on `prepare`'s own reading of the model. The reading takes each fused operator's mask for −1e9, takes float32 for granted, and scales constants in doubles.

**Fix.** Both must allow it. No guard is weakened unless the plain graph gives ONNX Runtime's outputs for the samples that break guards, of which up to 256 are compared.

**What is left.** The reading is as it was, so it still decides alone where those samples agree by chance, and in a file that was quantized already or that ONNX Runtime can't load.
The tester also showed that it is wrong for −10,000 and −1e9 added in turn. Their sum is 16 from an edge of float32's rounding, so a score below −16 is not lost. That was wrong before too.
We have not tried giving each operator's mask its real meaning, or judging the sum of the constants.

**Test.** `test_a_hidden_row_is_reported_if_the_samples_show_that_it_is_not_uniform`. `test_a_row_that_two_unlike_constants_hide_is_right_or_reported` was expected to fail.

**Cost.** One sample that disagrees keeps every guard of the model's masks, so right results with hidden rows are then marked too. Such files must be prepared again.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
