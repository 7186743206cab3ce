# TL3: two outputs shared a column of scores

A later independent test of the clients found it.

**How it showed.** PyTorch's outputs `sigmoid` and `sigmoid_1` both gave a column `sigmoid_1`, and pandas read the wrong one.

**Cause.** Nothing compared the names.

**Fix.** If any two clash, the outputs' columns are named like `sigmoid[1]`.

**Test.** `TestNoTwoColumnsOfScoresShareAName`.

**Cost.** None.
