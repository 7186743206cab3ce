# Preparing with no guard of last bits

**The problem.** Until 0.3.0, `prepare` tried to equal ONNX Runtime's float32 run of the original, or else to mark the result. It carried error bounds to each jump, and added small layers in ONNX Runtime's order.
That run has several answers, so the guards missed some requests ([EM2](bugs/fixed/EM2-some-sums-have-no-error.md), GM2, GM3, GM4) and marked right ones (ZM3, FM3). A file in [version 2 of floats](../docs/reference/floats.md) has one answer, so `ties.py`, `sums.py`, the sums in order, Newton's root and the samples' choice of an order are deleted.

## A normalization's mean

`prepare` used to fold a batch normalization into one gain and one shift, with ONNX Runtime's roundings. It now takes the mean off first, and `biases.py` makes that a second bias of the product before it. These are labels that differ from PyTorch's in float64. Each network was trained with a month such as 202401 as a column.

| Of 20,000 | PyTorch in float32 | 0.2.1 | Now | Core-ms a row by the cost model: 0.2.1 | Now |
|---|---|---|---|---|---|
| GM3: 256 hidden values | 4 | 1 | **0** | 1.31 | 1.26 |
| GM4: 6 hidden values, no bias | 5 | 12 | **0** | 1.18 | 0.08 |
| GM3 with the `Relu` before the normalization | 6 | 5 | 2 | 1.31 | 1.53 |

A prototype with exact sums alone had 4 and 9, on networks that were trained apart, so the mean is what ends these two. No sum is before the mean in the third row, which pays for one more addition.

## Telling last bits from a misreading

One sample on a tree's split is a whole leaf away from the original, and that alone passes the tolerance. The guards used to leave such samples out.

| Option | What came of it |
|---|---|
| Compare with the float32 run, as before | Refuses ordinary pipelines: 5 files of the sweep below that 0.2.1 takes, at least |
| Compare with the original in real numbers | Float32's roundings are part of a trained model: a quarter of XGBoost's labels after a scaler change |
| Compare with the original, each node in doubles and rounded once | Equal where a node is one rounding. Not for a bias that we take into a sum, a sum of squares, or a softmax: 2.6% of counts after two projections match neither run |
| Excuse a fixed share of the samples | Hides a misreading that one sample shows |
| **The same doubles, with each result's last bits changed at random** | Chosen. A difference is excused only if the original's own output moves half as far. It runs only when the float32 run misses the tolerance |

The first attempt drew its noise with `RandomUniformLike`, which ONNX Runtime lacks from opset 22, and took types from ONNX's inference, which loses them inside a `Scan`. Now one run of the original gives each value's type and shape, and the noise is an input.
It can't see a misreading that only shows on a tie after a sum, such as `<` for `≤`. The tests of each operator must.

**How large a share is refused.** We expected FM3 to differ in 15% of its samples, and to be refused. With `Pow` rounded once it differs in none, so it is taken. Bins after an L1 `Normalizer` of tenths differ in 17%, and 0.2.1 took that file. So the limit is a quarter. Bins on PCA's components of no variance pass it.

**The sweep** had 28 scikit-learn pipelines on five kinds of table, nine of the open cases and the zoo: 187 files, with up to 500 samples each. None that 0.2.1 takes is refused, and five that it refuses are taken. 0.2.1 marked samples of 14, and now no sample is marked. By the cost model the median row costs 0.6 times what it did.
Nor is any of 500 random models newly refused, or of 49 networks from PyTorch and in float16. At first a model of 3,000 neighbours was: each distance had become a node of its own, and those were too many to import. `spell.py` joins such sums again.

**What it costs.** Where 0.2.1 copied ONNX Runtime's order, a few results now differ from that run: 1.6% of the labels of `KMeans` on years, 0.8% of boosted trees after an SVD of years, and the 17% above. The report counts them.

**The card's doubles are not rounded once.** Its `Exp` has some 42 bits, which guards used to cover. Two common ties fell on the wrong side without them: `Exp(-1e-14) < 1`, and a whole root such as 16^0.25. So `prepare` writes 1 + x for a tiny operand, and rounds a power that is within 2^-40 of a whole number.

## The tests that the guards served

"Right or marked" held each unmarked result to the original's float32 run, and asked nothing of a marked one. These checks replace it:

- **Bits.** Each unmarked result equals ONNX Runtime's run of the new file in every bit: in a batch, with three threads, and unoptimized, and some 50 of them one at a time. `one_answer.check` now does this for every file in floats that the helpers of `test_fidelity.py` run, for `marked_unless_right`, and for each random model.
- **Once.** Bits; no mark; and every result equals the original's with each node in doubles.
- **Disputed.** Bits; no mark; and every result is the original's in float32 or in doubles, but for a share that is stated. Other last bits must move the original's own output on each of those.

| Tests | Before | Now |
|---|---|---|
| `test_sums.PipelinesTest`: all that call `ordinary` | Right or marked; under 1% marked; `tolerance=1` | Disputed in under 1%; the default tolerance. FM3's and ZM3's were expected to fail |
| `…auto_keeps_in_floats…` | Right; none marked | Disputed in none |
| `test_sums.DepthTest`, bisected requests: layers, unpacked weights, a wide network, a plain sum, round weights, two activations | Right or marked, with no limit on marks | Once. EM2's was expected to fail |
| The same: a batch normalization, a layer normalization, a convolution | The same | Disputed, with no limit. `MeansTest` holds the first and the last to NumPy's float64 |
| All nine, ordinary requests | Under 5% marked | Disputed in under 5% |
| `test_ordinary`: years before a projection; counts after PCA | Under 1% marked; `tolerance=1` | Disputed in under 1%; the default tolerance |
| `…two_projections…` | Right or marked, with no limit | Disputed in under 5% |
| `…component_that_is_only_rounding…` | Right or marked, with no limit | Disputed, with no limit |
| `test_misreadings`: a jump that a last bit decides | 10,000 is marked, and the others right | Once |
| The same in doubles | 10^6 is marked, and the others right | Disputed at 10^6 at most |
| Equal results of unequal values; a function's tail; the greatest of sigmoids | Right or marked | Once |
| `test_last_bits`: a cast and a floor of `Gelu` | Right or marked; the last 20 unmarked | Bits; no mark; all equal `math.erfc`'s |
| `test_prepare`: on the ties of a computed float, of classes, and of saturated sigmoids | Right or marked | Once, if the file is in floats, with a constant after a product as a term of its sum. Otherwise as before |
| `…exponential_of_doubles…` | Right or marked | Right; in floats none marked |
| `test_quantized_marks`: a band that the card computes | 10,000 is marked | All are right, and none marked |
| `test_exporters`, requests on edges | Right or marked | Bits; the unmarked are disputed in under 1%. Ordinary claims are held as before |

New are GM2's two tests in `test_sums.py`, all of `test_one_answer.py`, two of `Pow` and `Sigmoid` in `test_misreadings.py`, and `in_every_bit` on both kinds of cluster in `test/floats`.
