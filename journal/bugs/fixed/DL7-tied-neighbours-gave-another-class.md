# DL7. Tied neighbours gave another class, with no mark

**Found by** an independent test of the clients.

**How it showed.** With `StandardScaler` and `KNeighborsClassifier` on whole numbers, 1 to 4 of 2,000 claims were a whole vote off.

**Cause.** The sum of a distance was taken for exact.

**Fix.** [ZM2's](ZM2-trees-after-two-projections.md). Distances are added in ONNX Runtime's order, so none is marked.

**Test.** `test_neighbours_that_are_almost_equally_near`.

**Cost.** Preparing takes longer. Distances with `p` other than 2, of over 256 terms, or after an inexact step, get no error of their own, since that would mark the many that tie. One of those can still be a vote off.
