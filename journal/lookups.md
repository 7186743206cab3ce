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

**Not built.** Gates that add four fractions at the bottom looked like 9% while we believed in the memory. Counted in products they are 5.75 a lookup against 5.25, so they would save only passes.
Scaling the tables by eq once, to make the inner loop a bare multiply-add, counts as 7% of the sums.
