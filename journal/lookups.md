# Two lookups and two committed values for each activation

This page describes a slice argument that has since been [replaced](slice-argument.md). It knew three operators on flat tensors.

**The problem.** Requantizing is a step function of the accumulator, different for every channel, and must be bit for bit ONNX
Runtime's. A batch's cost is nearly all per activation: a committed element costs about 27 ns and a lookup about 55
(`BenchmarkBatch`, all cores busy). So the count of each is the cost of the system.

**Options.** The third and the last were built, and are [compared below](#three-lookups-against-two). The nanoseconds are counts, priced at those two figures.

| | Committed | Lookups | ns | Table rows a channel |
|---|---|---|---|---|
| Look up (channel, accumulator, code) | 1 | 1 | 82 | 250,000, more than any batch |
| A fixed-point multiplier and a remainder | 2 or 3 | 2 or 3 | | none, but wrong once in a million values |
| Look up the step's ends, and range-check both distances | 3 | 3 | 246 | 295, measured |
| Cover steps with runs of length 2^k; commit the offset and k | 3 | 2 | 191 | 600 |
| Commit only the code, and get the run's start by logup* | 1, and 4 a table row | 2, one with extension weights | about 190 | 350 |
| **Runs, with k hidden in the offset** | **2** | **2** | **164** | **595, measured; [now 350 to 470](joins.md)** |

**The idea.** Two range checks are needed because a step's width isn't a power of two. But any interval is the union of
overlapping runs whose length is, so one check will do if it knows k. And k needn't be committed: add a mark, a
multiple of p/n, to the offset, and take it off the run's start. A prover who uses one mark in one lookup and another in the
other is claiming an accumulator at least p/n from the truth. The accumulator isn't a free witness, it is the weights times
bytes, and import has bounded it. The unused top bits of the field carry k for nothing.

It costs a limit: a channel's accumulators must span less than 2^28, so that there is room for seven marks. With typical weights that
is a fan-in of 30,000. And it costs twice the table rows, once a batch.

## Three lookups against two

Commit 698d00d is 22d300b with the third option: it looks up (channel, code, lo, hi), and both distances in one table whose length each op chooses (2^17 here).
Its proofs verify, and its forgeries are refused. Core-seconds for the 60M model, as **three / two**, in three runs each:

| Rows | What is proved | AVX-512 | AVX2 | Ratio |
|---|---|---|---|---|
| 16 | a batch | 28.6/31.7, 29.2/32.6, 28.0/31.2 | 35.3/39.1, 35.6/39.0, 31.0/34.1 | **0.90 to 0.91** |
| 128 | 8 slices and their join | 2.85/3.12, 2.62/2.85, 4.07/4.43 | 4.97/5.30, 4.74/5.04, 4.76/5.12 | 0.91 to 0.94 |
| 512 | the same | 3.50/3.58, 4.51/4.64, 6.08/6.13 | 9.35/9.62, 5.99/5.99, 6.43/6.48 | 0.97 to 1.00 |
| 1,024 | the same | 4.78/4.44, 4.72/4.36, 4.75/4.36 | 8.91/8.20, 7.72/7.09, 8.09/7.45 | 1.08 to 1.09 |
| 4,096 | a batch | 112/100, 114/100, 109/93 | 168/144, 175/152, 175/147 | **1.12 to 1.19** |

They cross just above 512 rows. Below that the smaller tables win: at 16 rows the slices are 16 to 20% cheaper, and the joins, which have fewer columns to hash, 5%.
One `bench --model large --rate 2 --duration 90s --provers 2 --prover-cores 3` of each, side by side, verified all 199 requests: 0.696 core-seconds a result against 0.728, with p99 61 s in both.

**Why two.** Three saves a tenth for a lone request or a trickle, when the cluster is all but idle, and loses more than that at the peak that sizes it. Choosing by size class
would get both, for a second argument to audit and a second key for each slice.

**Wrong guesses.** The counts said that three cost half as much again, and had the tables as a footnote. Halving them saves a fifth of a small slice. And the smaller table has 295 rows a channel, not 350,
once the range isn't fixed at 16 bits.

**How this was measured.** The machine, a Zen 5, was crowded, and one batch's time varied by half with what ran beside it. Our first runs, on separate cores, could not tell the two apart at 16 or 512 rows, and
were set aside. In these, both programs were pinned to the *same* core, warm, and started each phase together. So the ratios repeat, and the seconds don't: compare only within a pair.

## Making the sums of fractions fast

Profiles of a batch of 8,192 of the 60M model, on a busy 32-core machine, in core-seconds:

| | All | Sums of fractions |
|---|---|---|
| Leaves recomputed, every other layer stored (1fa0bbf) | 306 | 104 |
| Fingerprints without products, and the next layer recomputed too (46c97ba, with the memos of [commitments.md](commitments.md)) | 240 | 83 |

That also halved the trees' memory, to 16 bytes a lookup.

**A wrong guess.** With every core streaming, each gets 3.5 GB/s, and the profile's hottest lines were loads. We expected memory to be
nearly all of the rest, and tried reading each block ahead in one burst. It gained 5 to 8% of the sums (54.7 to 51.8 ns a lookup, and 59.3 to 54.4), 2% of a batch, and was
not kept. The remainder is arithmetic: about twelve extension products a lookup at 1.5 ns, and the shuffles around them.

One evaluation in four turned out to be known already: a layer's first round needs h(0), which is what the layer above has just sent. The proofs are the same bytes without it.

## Four leaves to a gate

We had dismissed gates that add four fractions: counted in products they were 5.75 a lookup against 5.25. That count was of the sum-check alone. The two lowest layers
were too large to store, so the upper one was derived twice more, and the leaves were made six times. One layer of fours is made three times, and derives nothing.
Its summand is a product of two quadratics less a small correction (`logup/block.go`), which takes ten products and seven inner products for eight leaves.
Only lists without weights have it, so a receipt's format is as it was.

Nanoseconds a lookup in `BenchmarkLookups`, on an idle Zen 3 with AVX2, as the range of three runs:

| | One thread | All 32 busy |
|---|---|---|
| Gates of two, after [the stall](kernels.md) was cured | 60 to 62 | 93 to 125 |
| Gates of four, and an inner product that reduces once, at its end | 37 to 39 | 62 to 66 |
| Each subtree built while it is in the cache | | 57 to 64 |
| Blocks of 32 packs, not 16 | | 57 to 63 |
| **The same, read ahead** | | 59 to 61 |

The second row took a batch of 4,096 there from 220-229 core-seconds to 194-198. The rest is within that machine's noise: it is bound by instructions.
A crowded Zen 5 is bound by memory, and there the last three rows together took 41 ns to 34, and reading ahead alone 49 to 38 (means of 25 to 40 runs, side by side).
So the wrong guess above was half right: once the arithmetic had shrunk, the burst was worth keeping. Reading the destination ahead too made no difference.

**Finding the runs.** Each accumulator's run was found through an index of its top bits, made anew for every channel. But the code, which is known already, all but
names the step. Going by it took 15 ns an activation to 9 (`BenchmarkWitness`, side by side on a crowded machine). The first try gained only an eighth, because the compiler turned a `max` into a branch.

**Counted, and not built.** In instructions of AVX2, as a share of a large batch:

| | Saves | Why not |
|---|---|---|
| The offsets' first round in the base field, by symmetric functions | 2% | a third kind of gate |
| Scaling the tables by eq once | 1% | |
| A grand product for the offsets, with the counts in bits | 6% | a second argument, that loses on small batches |
| Two offsets in one lookup | 7% | a clamped step is 2^23 wide, so an offset needs 13 bits or more, and a pair's table 2^26 rows |
| Variables reordered, so that nothing is shuffled | 2% | it changes the receipt |
