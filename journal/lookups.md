# Two lookups and two committed values for each activation

**The problem.** Requantizing is a step function of the accumulator, different for every channel, and must be bit for bit ONNX
Runtime's. A batch's cost is nearly all per activation: a committed element costs about 27 ns and a lookup about 55
(`BenchmarkBatch`, all cores busy). So the count of each is the cost of the system.

**Options.** Only the last was built; the others are counts, priced at those two figures.

| | Committed | Lookups | ns | Table rows a channel |
|---|---|---|---|---|
| Look up (channel, accumulator, code) | 1 | 1 | 82 | 250,000, more than any batch |
| A fixed-point multiplier and a remainder | 2 or 3 | 2 or 3 | | none, but wrong once in a million values |
| Look up the step's ends, and range-check both distances | 3 | 3 | 246 | 350 |
| Cover steps with runs of length 2^k; commit the offset and k | 3 | 2 | 191 | 600 |
| Commit only the code, and get the run's start by logup* | 1, and 4 a table row | 2, one with extension weights | about 190 | 350 |
| **Runs, with k hidden in the offset** | **2** | **2** | **164** | **595, measured** |

**The idea.** Two range checks are needed because a step's width isn't a power of two. But any interval is the union of
overlapping runs whose length is, so one check will do if it knows k. And k needn't be committed: add a mark, a
multiple of p/n, to the offset, and take it off the run's start. A prover who uses one mark in one lookup and another in the
other is claiming an accumulator at least p/n from the truth. The accumulator isn't a free witness, it is the weights times
bytes, and import has bounded it. The unused top bits of the field carry k for nothing.

It costs a limit: a channel's accumulators must span less than 2^28, so that there is room for seven marks. With typical weights that
is a fan-in of 30,000. And it costs 70% more table rows, once a batch.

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
