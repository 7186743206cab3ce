# Making floats cheaper

**The problem.** `prepare` gives floats by default, and a row cost 25 to 50 times the quantized one by the cost model, and more when timed. The aim was 8 times for a perceptron and a transformer, and twice for tabular models.
**We missed all three.** A row is 1.9 to 3.4 times cheaper than it was, and a small batch of a transformer 2 to 4 times.

These are core-milliseconds of a further row: the difference between a large batch and a small one, without the seal. They are medians of three runs in turn, on one core of a crowded Zen 5, where single runs were up to 55% off.
"Before" is f5c9bd12, so the gain includes other work on the prover. The quantized files are `bits="auto"`'s.

| | Before | Now | Quantized | Ratio |
|---|---|---|---|---|
| Logistic regression | 0.52 | 0.27 | 0.066 | 4.1 |
| A perceptron of 140, 64, 32, 1 | 2.9 | 0.85 | 0.34 | 2.5 |
| One of 77, 600, 300, 1,300, 10, to which nothing was tuned | | 9.4 | 0.70 | 13 |
| One of 15 layers of 984 | 139 | 62 | 5.3 | 12 |
| MiniLM-L6, 64 tokens: two runs, and three | | 23,000 | 690 to 1,040 | 22 to 33 |

In 64 slices, MiniLM's batches of one and two rows took 152 and 403 core-seconds, and now take 74 and 97.

## The roofline

On idle cores a committed value costs about 17 ns, a lookup 23, and an elementwise product of two activations 4 to 8. A sum holds 28 bits, and a lookup bounds 18.

A layer of 984 needs a window of 26 bits below its deepest weight, which among a million is 21 bits down. Limbs of 9 bits are the widest whose sums fit. So it takes six limbs, 21 integer products and five carries.
Those carries, one length, one rounding and the limbs are about 11 commitments and 19 lookups. With 410 ns for the products, that is **1.0 µs a value**. Counted alike, a quantized value takes 0.18, so the floor is near 6 times.
We are at 20 and 31 with the links, the Relu and the input, which is 1.5 µs and 8.3 times. The rest of the 12 is 25 elementwise products and 93 uncommitted values, which are each computed twice and then bound.

A transformer also has many exact sums and products, at 9.5 and 13 lookups each, where a quantized one folds them into its scales. In MiniLM:

| Lookups, of 122 million | Dense layers | Attention's products | `Mul` | `Add` | `Gelu` | `Exp` | Sums and maxima |
|---|---|---|---|---|---|---|---|
| Millions | 35 | 31 | 24 | 15 | 7 | 5 | 6 |

The quantized file has 10 million. So 8 times is out of reach while each operation is IEEE 754's, and attention has a deep window.

## What each change gave

These are counts, since the machine was too noisy to time each change alone.

| Change | By itself |
|---|---|
| Digits are kept as two halves. Adding half a unit before the split makes both canonical, and a tie only clears a bit | With a signed sum in place of a comparison, `Add` from 16 lookups to 10 |
| One rounding, at a place that a table gives, for subnormal results too | With the halves, `Mul` from 19 to 14 |
| A long sum shifts in two digits at a time, and its digits may overlap by two bits. So a carry has 18 bits, and takes one lookup and not two | With the two above and the next, a dense layer from 79 lookups a value to 40 |
| Limbs are balanced, and come from tables of the halves | 3 lookups in place of 7, and a bit more room in each sum. They round to nearest: the worst error in the tests is 1.1 · 2^-24 · Σ\|term\| |
| A bias is a term of the product (`Gemm`) | From 40 to 30 |
| `Gelu` is one table | 12 lookups in place of five operations |
| Chains of 12 Sums in place of 6 | With some flatter sums, MiniLM from 103 million commitments to 74. A quarter had been copies |
| A layer begins where the fewest values cross | In 32 slices, 24% fewer commitments for the perceptron, 37% for a small BERT, and 6% for MiniLM |
| A last axis of 384 counts as 12 × 32 in a list | One row of MiniLM from 145 million lookups to 122 |
| Equal step functions share their runs | MiniLM's keys from 188 million entries to 159 |
| A product's sum-check has no table of weights, and starts in the base field | 16 bytes an element in place of 80, and about 16 ns on the crowded machine |
| A claim on one column of a lookup binds only that column, and up to 8 rows are bound last | With a tighter loop for packing, two rows of MiniLM from 112 core-seconds to 98, once each |
| A padded picture is joined once, before its windows are sliced | ResNet-18's first convolution from 31,753 ops to 445 |

Two lemmas went, for rounding and for a sum's size: intervals by row now give those ranges. Two came, for limbs and for their diagonals.

## Wrong guesses, and what is left

- The cost model priced a task of ResNet-18 at 15 GiB, so no prover would take it. It takes 1 GiB. Small batches make no table of most tensors, and the model now knows that. It still predicts 2 to 4 times too much for them.
- Joining a product's two checks into one refused sums of about 900 terms, for the negative end of a range. A test now builds sums of every length.
- A second reader found that a column with no weights needs no check, so that a large input could push its bias out of the window, with no mark.
- Holding every tensor transposed would have spared a transformer's padding too, and added as much to a convolution's.
- We estimated, and did not build, an inexact `Softmax` and `LayerNormalization` (5% of the lookups each), and a window of 121 bits where no operand comes from an `Exp` (4%). Each changes what is promised, and together they don't near the aim.
- A convolution still cuts each patch into limbs, so each value nine times. One window for a whole picture would end that, but would need a check.
- A `Gelu` that the exporter has spelled out is still five operations.

## On a cluster

One prover of 8 GiB and one node of each other role shared four crowded cores, with the default 64 slices and a deadline of 600 s. Each figure is one run, in core-seconds of all roles. Every receipt was verified.

| | Compiling | The cluster's part of publishing | One request | Two | The prover's peak so far, GiB | Greatest difference from ONNX Runtime |
|---|---|---|---|---|---|---|
| MiniLM, quantized | 96 | 113 | 8 | 12 | 2.6 | 6 × 10^-4 |
| MiniLM | 101 | 276 | 58 | 113 | 4.4 | 1.4 × 10^-7 |
| DistilBERT | 93 | 1,030 | 114 | 219 | 5.0 | 3 × 10^-6 |
| GPT-2, quantized | 92 | 165 | 26 | 51 | 5.0 | The same 192 tokens |
| ResNet-18, on a new cluster | 43 | 161 | 70 | 131 | 3.9 | 8 × 10^-6 |

GPT-2's import took the sealer to 2.3 GiB.

**Publishing is no quicker than 0.1.0's**, which compiles its own MiniLM in 93. The default has 35 classes in five cuts: each cut hashes every weight, and each class records and hashes its joins.
`prepare` of MiniLM took 66 in 0.1.0. It now takes 9 in floats, and 42 with `bits="auto"`.

MiniLM in floats has since run with the default deadline and one prover, on a share of three crowded cores. A lone request took 44 s on the built-in stores, and 31 s on PostgreSQL and S3.
Of three sent at once some were answered busy, and `submit` had them all after 163 and 73 s. They were within 10^-7 of ONNX Runtime, and the prover peaked at 3.6 GiB.

## The last profile

With the commitments frozen, only the prover could change. Two rows of MiniLM spend 17% in the lookups' sum-checks, 14% binding tensors, 11% in the forward pass and 9% hashing. Two loops were still scalar.

| Now in vectors | Was | Three runs in turn |
|---|---|---|
| The tensor product of a lookup's weights | 6% of a perceptron's batch | 3 to 12% less |
| Binding an axis that has two rows within it | 3% of MiniLM's | Not timed |

In single runs a further row then cost 2.7 times the quantized one for logistic regression, 3.7 for the small perceptron, 6.4 for seven layers of 984, and 26 for MiniLM. The third is not the model above, and its runs were noisy, so we don't count that aim as met.
