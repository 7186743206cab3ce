# ZM2. Trees after two projections were wrong with no mark

**Found by** an independent test of the fixes to `prepare` and the importer.

**How it showed.** With `TruncatedSVD`, PCA and a forest on counts, 35 to 46 of 800 scores differed from ONNX Runtime's, by up to 8.8% of their range. 0.2.0 was wrong too.
A survey of 40 pipelines found siblings: bins between two layers (9 of 800), nearest neighbours (3, and [DL7](DL7-tied-neighbours-gave-another-class.md)), clusters of years, and trees after forests.

**Cause.** Only the last product by trained weights was taken for inexact. Any other sum had no error, and a product ended the errors before it.

**Fix.** Every sum before a jump is either added in ONNX Runtime's order or gets an error, and errors are carried through every later node (`sums.py`, `ties.py`).

| In ONNX Runtime 1.32 on x86-64 | Order |
|---|---|
| `MatMul` or `Gemm` by an initializer that is no input, up to 256 terms, with no single gain beside it | One fused multiply-add for each term, first to last |
| `ReduceSumSquare`, `ReduceL1`, `ReduceL2`; `ReduceSum` of up to three terms, or along the first axis | First to last |
| Leaves | First to last, with one thread. `prepare` now compares with that |
| `LinearRegressor`, a longer `ReduceSum` or product | Depends on the batch or the vector width, so these get errors |

Through weights, errors add in squares. That is the usual error several times over, and no proof: errors that fan out and then meet in step can pass it. Plain intervals are a proof, but grow eightfold in a layer of a hundred.
A sum of round numbers has no error where every order is exact.

What failed:

- *Intervals around each hidden value* made classifiers of one and three hidden layers 4.6 and 12 times dearer. Passing a variance through biases and clips left 1.8 and 2.8.
- *A limit of 2,048 that counted only sums* made a small encoder's row 0.125 core-seconds, in place of 0.010.
- *The order for every layer of up to 4,096 weights* made PCA of 64 columns 14 times dearer, though it marked nothing. See [ZM3](ZM3-a-year-before-a-projection-marks-many-requests.md).
- *`Tanh`'s error of 10 units,* once carried through a layer, marked requests that a test requires to be answered. Over all floats from 2^-30 to 16, ONNX Runtime's is within 2.8 and ours within 1.5, so it is now 5.

**Test.** `test_sums.py`, and `test_trees_after_two_projections_are_right_or_marked`. They failed before, except for three that hold costs and exact ties as they were.

**Cost.** A small classifier of plain layers is 2 to 3 times dearer, and a tiny one with other functions up to ten times. That adds some thousandths of a core-second to a row. A forest after `PowerTransformer` and PCA marks up to 1%.
In a network of over 16 layers or some hundreds of hidden values (some thousands before trees), still only the last layer has an error. Bounds would cost too much there, and outgrow the scores.
That is [EM2](EM2-some-sums-have-no-error.md). An independent test of the first fix found FM4 to FM7, and FM10.
