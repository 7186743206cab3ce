# A32: the root of a negative sum of trees gave 0

**How it showed.** `Sqrt`, `Log` or a fractional `Pow` of a negative sum of two trees gave 0, where the true result is NaN.

**Cause.** A result has no NaN, and no request can be refused once it has been through the trees. Only a function of one tree's leaf was checked.

**Fix.** `trees/bounds.go` bounds what follows the trees by intervals, from the least and greatest leaves, and the file is refused if they allow it. Zero over zero is left, as A33. Intervals can't show that the sum under a softmax,
or under a calibration's normalizing, is never 0, so the same rule would refuse ordinary classifiers. A fix needs a result that can be NaN, in both verifiers.

**Test.** `TestWhatFollowsTreesMustStayANumber`. `TestZeroOverZeroAfterTreesIsNotANumber` is expected to fail.

**Cost.** Intervals are loose, so a file may be refused although no request reaches such leaves together, or although a `Where` guards the root. A `Clip` mends both.
