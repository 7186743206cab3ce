# A35: a check that refuses a request was dropped after the trees

**How it showed.** An independent review picked from a table by a sum of trees. An index outside the table gave one of its rows, where ONNX Runtime refuses the request, and a class of an `ArgMax` that had no label gave 0. `ReduceMax` of a NaN after the trees was not always ONNX Runtime's,
and an int32 could be divided by 0.

**Cause.** Before the trees, the card refuses such requests. After them it can't, and `refuseIf` then did nothing. The fix of K41 had mended that for overflows alone. An int32's divisor had no check on either side.

**Fix.** After the trees, `refuseIf` refuses the node unless intervals show that its condition never holds. They now note every way to a NaN, and an int32 quotient is checked as an int64 one is. An independent review broke that with a quotient by −0, which was taken for positive. It now may have either sign.

**Test.** `TestWhatWouldRefuseARequestAfterTreesRefusesTheFile`.

**Cost.** Intervals are loose, so a safe file may be refused, such as one with `ReduceMax` of a softmax whose sums are far apart. None of the exporters' files in the tests is. A model that computes an index before its trees,
or divides int32s there, gets another commitment.
