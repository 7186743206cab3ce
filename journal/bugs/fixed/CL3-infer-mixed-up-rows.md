# CL3: infer mixed up rows

An independent test of the clients found it.

**How it showed.** For an output of shape [2, N], three rows gave the shape [6, 1], and the metadata said [-1, 1].

**Cause.** Outputs were always joined along their first dimension.

**Fix.** If that is not 1, the rows get a dimension of their own, as in Python. The metadata gives one row's shape.

**Test.** `TestTheFirstDimensionOfJoinedOutputsCountsTheRows`.

**Cost.** None.
