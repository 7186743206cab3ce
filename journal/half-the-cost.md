# Why a full batch costs 0.7 of what it did, and not half

**The problem.** The goal for the new slice argument was half the core-seconds of 23ac7a9, in large batches. On an Intel Xeon a batch of 8,192 of the 60M model took
101.5 core-seconds against 173.8, which is 0.58. I assumed that the ratio would carry over to AMD. It didn't: on a Zen 5 virtual machine the new code took 77.7, and the old 99.0 and
117.5 in two runs. A good part of the gain on Intel came from using AVX2 for products there, and the old code had no such weakness on AMD.

## Where the time goes

These are core-seconds of that batch on the Zen 5, in 8 slices, from a profile.

| Part | | Why it is so much |
|---|---|---|
| Sums of fractions | 27 | Two lookups for each of 524 million activations. About a third is waiting for memory |
| Hashing and encoding | 18 | One committed value for each activation, at rate 1/2. Links and the ends add a quarter |
| The forward pass, twice | 15 | It runs at the peak of `VPMADDWD`. Go has no VNNI |
| Finding runs, histograms, binding | 8 | Scalar loops with a table lookup for each value |
| The rest | 10 | Opening the key, the joins, the seal, conversions |

Gateways and stores add 2.1 core-milliseconds to a result's 10. Their profile is flat: the largest items are the seal, HTTP/2, parsing 1,000 floats and scrubbing.

## What was tried

| Change | Result |
|---|---|
| A kernel for combining two columns with AVX-512, as AVX2 had | **Kept.** A lookup went from 17.6 and 19.0 ns to 16.8 and 17.6, and one with a point from 20.1 and 20.4 to 18.7 and 18.8 |
| Keeping a spilled pointer of the matrix kernel in a register | 12.2 and 14.4 ns a sum, against 12.2 and 11.8. Dropped |
| Reading a band of activations ahead | 11.5 and 13.1 ns. Dropped |
| Tasks of 10 GiB, so that 16,384 rows fit in 8 slices | 149 core-seconds against twice 77.7, which is within the noise. Dropped, since `prove` would need that memory too |
| Two runs in one index | Nothing: see [slice-argument.md](slice-argument.md) |

## What was counted, and not built

Each of these is an estimate, and each is a new mechanism. Reaching one half on AMD would take nearly all of them together.

| Design | Saves | Why not |
|---|---|---|
| One forward pass: each slice's prover runs its own layers, and keeps the sums | 10% | The slices would wait for each other, and a fine cut would need the present way as well |
| Sending the sums to the slices | 7% | 160 KB a request between provers, where there are 5 |
| A product in place of the remainders' sum of fractions, with the counts committed as bits | 5% | A second lookup argument, for large batches alone |
| Codes of rate 4/5 | 4% | The joins check 2.7 times the queries |
| A univariate skip in the lookups' last layer | 3 to 7% | It ends in a claim that is not multilinear |
| The wide hash for the inputs | 1% | |

The simplest large gain is not ours to make. VNNI, IFMA and a prefetch in Go's `simd` package would speed up the first three rows of the profile.

## What did pay: settling without a table

Large tensors had another cost, which the perceptron hid. Settling a tensor's claims built two tables of extension elements as large as the padded tensor. BERT-base has 154
million such elements in one request. But a claim's weights are a product over its axes, so the sum-check can take the inner axes first, from one partial sum for each claim, and then the outer ones
(`slice/elements.go`). No word of a proof changes. One request of BERT-base went from 25.6 core-seconds to 20.6, on a busy Xeon.

A step function that is given by a list searched it once for each value, and each load waited for the last. That was 6% of a batch of the FT-Transformer. It now takes one step of every search in a line at a time.

## Small batches: a channel's steps are read in order

At the default target a batch has 256 or 512 rows. Hashing is then over a quarter of its time, and one item in the profile was out of place: finding each activation's step took 6.5%.
A prover remembers the step of each value that it has seen in a channel, but with 256 inputs for 256 steps it seldom sees a value twice, and each search waits for memory eight times.

| Change | Its share of a batch of 256 in 4 slices |
|---|---|
| None | 6.5 to 6.9% |
| Touching a channel's steps before the searches | 5.5% |
| **Remembering all of a channel's steps at once, unless its inputs are few. Kept** | 2.6% |

No byte of a proof changes. In three alternating runs on a busy Zen 5, a batch of 256 went from 8.0, 8.1 and 8.8 core-seconds to 8.0, 8.1 and 8.2, and one of 512 from 11.1, 10.8 and 11.6 to 9.7, 10.4 and 10.9.
Run at the same moment, both were 6% cheaper. The profile's 4% is the figure to trust.
