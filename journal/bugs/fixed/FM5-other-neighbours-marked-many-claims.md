# FM5. Other neighbours marked many claims

**Found by** an independent test of the first fix of [ZM2](ZM2-trees-after-two-projections.md).

**How it showed.** On counts, `p=1` marked 13%, `p=3` 96%, and a bag of neighbours 5%.

**Cause.** Their sums got errors, and ties are common.

**Fix.** Those distances get no error, as before. A bag's votes are added in ONNX Runtime's order.

**Test.** `test_other_neighbours_that_tie`.

**Cost.** Such distances are part of [EM2](EM2-some-sums-have-no-error.md).
