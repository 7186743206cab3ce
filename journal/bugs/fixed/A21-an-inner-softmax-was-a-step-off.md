# A21: an inner QLinearSoftmax was often a step off

What is left of it, one step, is now the operator's stated tolerance. The marks for exact ties that are told of below were deleted with their tests, since either code of a tie is within that step.

**How it showed.** Of an inner `QLinearSoftmax`'s values, 0.27% were one step from ONNX Runtime's in rows of 8, and 1.6% in rows of 2. A QOperator file is meant to be exact.

**Cause.** It was proved as any softmax is, with logarithms in steps of 2^-12.

**Fix.** It has an arithmetic of its own, in `qlinearsoftmax.go`. The row's sum keeps twelve more bits of each power, and its logarithm is interpolated to about 2^-23. That needs no division for each value.

What is left is 5 values in 2,097,152 in rows of 8, each by one step. ONNX Runtime rounds to float32 after each addition, in the row's order, and those roundings decide a value that is all but a tie. To follow it we would
have to prove a float addition for each value, one after another, and we did not build that. A last softmax is computed in float64, so it can differ in the same way.

An independent review found that exact ties are not so rare with another scale than `quantize_static`'s. With 1/255, each of four equal scores is 63.5 steps, and every such row gives 63 where ONNX Runtime gives 64. An inner softmax now sets the flag for such a row, which it knows by its sum.
A last softmax now does too: its sums are proved for the flag alone, and only if its scale and its rows can make such a tie. If they can, and it follows another last softmax or has rows of over 2^14 values, the file is refused.

We also tried out, in NumPy, a mark for every value that is within both sides' errors of a tie. It would mark one random row of 8 in 1,300, and one of 128 in 260. One layer of attention over 128 tokens has 1,536 rows, so all its results would be marked.
Refusing the operator would refuse every QOperator transformer. The proved value is one step of 1/256 from ONNX Runtime's, where the true probability is all but halfway between the two.

That review also checked the four bounds, and they hold for every input. The powers add up to between 4096·E and 4096·n·E, since the greatest score's is exactly 4096·E. `first` and `slope` are monotone integer functions, so their steps are exact,
and the bounds on `rest` and `rise` follow. The row's total follows from the logarithm's error, which a test now measures on each of its lines. Two of the bounds could be tightened without any test failing, and now can't.

**Test.** `TestAnInnerQLinearSoftmaxIsAsExactAsFloat32` compares with ONNX Runtime, and `TestAnInnerQLinearSoftmaxKeepsItsBounds` and `TestAFineLogarithmKeepsItsBoundsOnEveryLine` attack the bounds that soundness rests on. `TestEqualScoresThatMakeAnExactTieSetTheFlag` and `TestAnExactTieInALastSoftmaxSetsTheFlag` try the ties. `TestPreparedModels` now proves such a
transformer.

**Cost.** Each value pays for two more table lookups, and each row for two more step functions and two divisions. We did not time that. Such models get other commitments, and a row of more than 2^14 values is refused. A softmax that can tie exactly, as one with the scale 1/256 can only in rows of 512 or more, has a flag and one more step function for each row.
