# ZM3. A year before a projection marks many requests

**Found by** an independent test of the fixes to `prepare` and the importer.

**How it showed.** With a year and nine counts, `TruncatedSVD(5)` and a forest, 11 to 18% of ordinary requests were marked. 0.2.0 marked none, and got 1% wrong. `KMeans` with a year marked 11%.

**Cause.** A layer of over 8 × 8 weights got bounds, which grow with a column that is not centred. No bounds could do, since 1% of the requests are decided by the order itself.

**Fix.** Up to 256 weights before trees are added in ONNX Runtime's order. So are up to 4,096, if the samples call for it. A hundred samples can't show a rate of 1%, so `prepare` counts those that errors 16 times as wide would mark, and takes the order if that passes 4.8% and the order halves it.
If the layer's operands are inexact, it is run in order on their bounds too.

| Of 800 requests | Marked before | Now | Core-ms a row, before | Now |
|---|---|---|---|---|
| 10 × 5 weights | 110 | 0 | 0.8 | 1.2 |
| The same, with `PowerTransformer` on the counts | 273 | 1 | 1.2 | 4.8 |
| 30 × 10 | 49 | 0 | 1.3 | 6.0 |
| 100 × 30 | 37 | 0 | 3.0 | 56 |
| 300 × 20 | 23 | 23 | 2.8 | 2.8 |

**What is left.** A larger layer would cost over 0.07 core-seconds a row. Beyond 256 terms ONNX Runtime adds in blocks, and has no one answer.

**Test.** `test_years_before_a_projection_mark_few_requests`, and three in `test_sums.py`. `test_a_year_among_three_hundred_columns` was expected to fail.

**Cost.** The table's. Whether a file uses the order can depend on its samples.

**The cure, in 0.3.0.** The prepared file has one answer, so nothing is marked for last bits, and no layer is added in order. `test_a_year_among_three_hundred_columns` passes. [The journal](../../prepare-without-guards.md) has the figures.
