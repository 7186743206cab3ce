# Exact floats: one answer for a file in floats

## The problem

EM2, GM2 to GM4, NM3 and FM9 were open wrong answers, and each fix of their kind had added [another guard](last-bits.md). A review ran the cases in ONNX Runtime with other batches, fusions and processors, and found that it
disagrees with itself: on 6 of GM3's 20,000 requests, and on 1,173 of EM2's 2,000. No guard can match a runtime that has several answers. So the prepared file must leave it only one.

## What the file and the proof agree on

| Option | Result |
|---|---|
| Mark whatever a sound bound on float32's errors can't decide | Marks 11% of GM3's requests, and all of a deep network's. A row is 1.5 to 1.9 times as dear |
| Real numbers throughout | Changes 484 of 2,000 labels of XGBoost after a scaler. Float32's roundings are part of a trained model |
| Both sides approximate the exact result: a window of 60 bits in the proof, and doubles in the file | The prototype (the commit "float: version 2, in which each sum and function is rounded once"). It agreed on 106,056 requests, but only by chance: either side can fall on the wrong side of a midpoint |
| The same, with a mark for each result that is near a midpoint | Not built. A bound on the dropped bits marks about 2^(40 − W) of the sums of 512 terms, for a window of W bits. At 60 that is about half of MiniLM's requests, and 80 bits would be far too dear |
| Write the whole compiled model as ONNX, as for [quantized files](../docs/reference/models.md) | It works for floats too. But the small BERT's file grows from 86 KB to 6.8 MB, and that of six layers of 512 from 5.6 to 22 MB. Nobody can read it |
| **Each node calls a function that spells the proof's own arithmetic** | Equal by construction, with no mark. The two files have 109 KB and 5.6 MB |

Three things made the last one short.

- **Limbs that don't depend on how they were cut.** Version 1 carries from the lowest piece up, so its limbs depend on where a float's halves meet. Version 2's are the nearest multiples of each place, which the file finds with `Round`. They have the same ranges, so Lemmas 5 and 6 stand.
  Unsigned limbs would be as simple, but cost a bit of width, and so a seventh limb for 512 terms.
- **A function is a formula** in + − × ÷ on doubles, written once. The file has its steps, and the proof's polynomials are fitted to it. A runtime's own `Exp` would have hard cases that differ by processor.
- **`Pow` is one integer algorithm**, generic over the proof's tensors and the file's doubles. Two arguments can't all be tried, and a mark near midpoints would mark 257³, which is one.

## Hard cases

A polynomial is within about 2^-47 of its formula, so a few floats round the other way. The prototype patched each with a comparison, which every element pays for. Moving the constant of that one segment costs nothing.

| | `Exp` | `Sigmoid` | `Gelu` | by tanh | `Tanh` | `Erf` | `Log` | `Sqrt` |
|---|---|---|---|---|---|---|---|---|
| Segments | 46,080 | 40,448 | 43,008 | 53,760 | 29,184 | 26,624 | 28,672 | 4,096 |
| With a nudge | 17 | 152 | 19 | 18 | 1 | 6 | 5 | 0 |

Every segment had a nudge that suits all its floats. The proof's own ops then gave the formula's result for every float that needs rounding, 5.2 billion in all. `make check-floats` also tries those whose results are constant, special or scaled.

The prototype had 2,048 segments in every binade, and so 143,000 for `Exp`. That was too many for small values, and too few for `Gelu`'s tail, which by estimate it fitted to only 2^-37. Now a binade has 512, doubled until no result grows by over 1/64 within one.
`Log` reads x − 1 near 1, since a fixed segment there has results of fourteen binades.

## The mark for dropped bits

A `ReduceSum`, or a product in the deep window, is marked if its dropped bits could be 2^-24 of the result. That was the plan for every sum. But a network's sums come near zero by chance. By estimate, in a window of 60 bits it would mark
a tenth of MiniLM's requests, and 0.4% of GM3's, whose bias cancels 16 bits. So a product by weights is marked at 2^-8. None of 48 requests to MiniLM was marked. A sum that dropped nothing is never marked, so x − x is 0.

## A bias beside zeros

A bias is now always a term, and so can raise a window's top. A column whose bias is zero then loses tiny inputs.

| Option | Result |
|---|---|
| Check each result, as for sparse weights | A small layer gets the window of 182 bits, which is sixteen limbs in place of five |
| Mark a row whose inputs are all 24 bits below the biases (the commit "float: check a dense layer with some zero biases by the row") | Guessed to be rare. It marked 20 of 250 ordinary requests, after a narrow sigmoid had saturated |
| **Take those columns' sums again, in the window of the inputs alone** | No mark, and no more constants. Such a layer cuts its inputs twice |

## What ONNX Runtime does to a file

- Its optimizer drops a product with any double that rounds to the float 1. The first bit of a double is q − q(1 − 2^-53), so `Exp(0)` was 0. The same would have hit a card's own constants, so those get calls too.
- It drops an `Add` of 0, fuses (1/x) · y, and its `Where` turns −0 into 0. Each has a call.
- It merges two Casts that both lose digits, even with no optimization. So a sum that was cast to bytes was truncated unrounded, in 25 of 300 requests. No test had a Cast straight after a sum of round numbers. Every such Cast is now a call, and ends in a `Reshape`.
- A second reading found that a call named `Constant_x` was read as a constant, and its body never checked. An import now ends by checking that every call and every function was compared.

Before that fix of Casts, with 1.32 and 1.23, optimized and not, no bit differed in 196 files of single operators, on 48,000 awkward requests. Nor did any of MiniLM's 589,824 outputs for 48 texts, with 1.32. It takes 0.6 core-seconds for each of those, and 2.7 GB.

## Cost

Real proofs of one core on a busy machine: each is the median of three, in turn with version 1. The perceptron, the regression, BERT and the LSTM are the zoo's. The others have random weights.

| Model | A further row, core-ms: version 1 | Version 2 | A batch of 4 or 16, core-s: version 1 | Version 2 |
|---|---|---|---|---|
| scikit-learn's perceptron | 3.5 | 0.53 | 2.9 | 0.77 |
| GM4 | 2.5 | 0.39 | 2.0 | 0.73 |
| 140, 64, 32, 2 | 2.1 | 1.1 | 1.6 | 0.92 |
| Logistic regression | 0.28 | 0.16 | 1.2 | 0.76 |
| Six layers of 512 | 10.6 | 12.7 | 2.0 | 1.8 |
| A small BERT | 41 | 39 | 4.9 | 4.0 |
| A small LSTM | 18 | 22 | 10.3 | 9.2 |
| Four layers of 256, with `Tanh` | 2.5 | 3.7 | 0.91 | 1.3 |
| The same, with `Gelu` | 2.7 | 4.1 | 0.88 | 1.1 |

The rows are differences of two noisy times. An earlier run had ratios of 0.36 for 140, 64, 32, 2, 1.11 for six layers, 0.90 for BERT, 0.80 for the LSTM, and 1.7 for the last two.
The cost model gives the 38 models of the zoo 0.12 to 1.19 times, and MiniLM 1.16. The two step functions below came after these figures, and add 2% to a product by that model.

The small classifiers gain by losing their guards and their sums in order. The LSTM gains because a `Sigmoid` is one function, and not an `Exp`, an `Add` and a `Div`.

**A network of nothing but products and `Gelu` or `Tanh` misses the goal of 1.25.** By the cost model, its product is 1.3 times as dear, for a sixth limb and the sticky bit. `Gelu` is 1.7 times as dear, for twelve products in place of one.
Finer segments near 1, and no rounding of subnormal values, took `Tanh` from that to 1.1. Degree 3 would save five products in `Gelu` too, but its tail would need over 100,000 segments.
The file could spell version 1's cheap functions instead, and still have one answer. That was not built, since it gives up the nearest float, which is what puts round amounts in the right band.

A sum's sticky bit and its mark were first tables, which each use of a layer kept for itself. An LSTM of 310 steps then passed an import's memory, so they are step functions.

## Fewer ops for the same bits

These trials came after the table above. The network has 32 inputs, four layers of 256 with random weights and biases, and 2 outputs. No trial changes a result, a mark or a function's text.
The counts are for one hidden value with `Gelu`. The times are `EstimateCosts`' core-seconds, for a batch of 2,048 in one slice. Each change is alone unless the row says otherwise.

| | Committed | Lookups | Products | `Gelu` | `Tanh` |
|---|---|---|---|---|---|
| Version 1 | 21 | 37 | 26 | 8.46 | 8.43 |
| Version 2, before | 32 | 56 | 47 | 12.92 | 11.48 |
| **No rounding of subnormal sums**, where the biases keep the window's top high | 31 | 52 | 41 | 11.91 | 10.46 |
| The same, with a step function for the tie in place of a table of 65,536 rows | 31 | 53 | 41 | 11.96 | 10.51 |
| **Zeros told by the lookup of their depth** | 31 | 55 | 47 | 12.54 | 11.09 |
| **One mark for a row, by its greatest gap** | 31 | 56 | 47 | 12.89 | 11.44 |
| The three in bold, which were kept | 29 | 51 | 41 | 11.50 | 10.05 |
| Those, and Winograd's rule in the polynomial | 29 | 51 | 35 | 10.96 | 9.79 |

By that model a further row went from 1.58 to 1.39 times version 1's with `Gelu`, and from 1.39 to 1.20 with `Tanh`. The zoo's rows cost 0.89 to 1.00 of what they did. Its batches of one row cost no more, but for the support vector regression's, which went from 0.88 to 0.90 core-seconds.
The old ops and the new gave the same bits and marks for 36,000 hostile requests to 120 layers, of which 4,975 were marked.

Real proofs of 16 and 1,024 rows took these core-ms for a further row, on one core of a very busy machine. Each is the median of six runs in turn, with the least and the greatest.

| | 0.2.1 | Version 2, before | After | After, over 0.2.1: medians | Least runs |
|---|---|---|---|---|---|
| `Tanh` | 4.1 (3.7 to 6.1) | 5.3 (4.6 to 7.9) | 4.9 (4.5 to 7.5) | 1.19 | 1.22 |
| `Gelu` | 4.2 (3.3 to 4.7) | 5.9 (5.2 to 8.1) | 5.3 (4.6 to 7.2) | 1.26 | 1.40 |

The noise is larger than the gain, so these want a quiet machine. **`Tanh` seems to meet the goal, and `Gelu` still misses it.** A layer with a column whose biases are all zero gains nothing, and Keras starts with such layers.

- **The tie's step function** was meant to spare small batches a large table. It spared them at most 0.01 core-seconds, so the plain `roundNormal` stayed.
- **The mark by rows** was guessed to save 1%, and saves 0.3%. A maximum still has a lookup for each element.
- **Winograd's rule** is a·s + b·t = (a + t)(b + s) − a·b − s·t, and both corrections fit in the tables (the commit "float: halve a polynomial's products by Winograd's rule"). The model promised 5%.
  Six real runs had a median of 4.9 core-ms with it, and 4.6 without. It trades six products for nine more tensors, and in a profile the two forward passes took about as long as all products.

Next to try, by estimate 1 to 5% each: the second step of `leading`, which exists for one odd digit; the sticky bit as a difference of products that `leading` already has; and a cheaper rounding for `Gelu`,
whose results are subnormal only below −13 and for tiny arguments. None was built: [a cheaper sum-check](small-batches.md#a-further-row) took `Gelu` to 1.21 to 1.24.

MO16 stays: the limit is of the receipt's codes.
