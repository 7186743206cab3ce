# ZM3. A year before a projection marks many requests

**Found by** an independent test of the fixes to `prepare` and the importer. It is still open, and no fix has been tried.

**How it showed.** With a year and nine counts, `TruncatedSVD(5)` and a forest, 11 to 18% of ordinary requests were marked. 0.2.0 marked none, and got 1% wrong.

**Likely cause.** The bounds that [KN35's fix](KN35-a-quantized-file-differs-from-onnx-runtime.md) gives a larger layer grow with a column that is not centred. We kept that fix, since a mark is better than a wrong score.

**Test.** `test_years_before_a_projection_mark_few_requests` is expected to fail.
