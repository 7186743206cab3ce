# The 60M model's small batches, and its rows once more

## The problem

The 60M model should answer in line, with a p99 of 2 s at 75 requests a second. Its batches then have some tens of rows, and their own tasks took 1.9 s on 32 threads of a Zen 3. **That goal is missed.**

## What a batch of 64 rows consists of

These are `BenchmarkSteps`' core-ms on one Zen 5 core, in four slices, with whole keys, before the changes below. A further row is about 4, so six parts in seven are fixed.

| Run | Slices | Their check | Ends | Join | Stack | Seal | All |
|---|---|---|---|---|---|---|---|
| 47 | 1,136 | 46 | 32 | 453 | 99 | 98 | 1,919 |

The slices and the join take 1,053 and 355 in two slices, and 1,256 and 665 in eight. Keys that are not whole add 12%. About 13% is serial.

| Part | Share, up to the join |
|---|---|
| The join, of 405,000 gates. Half of it opens the join's own key | 26% |
| Committing the witnesses | 15% |
| Opening the slices' keys | 12% |
| Tables of residual sums, and their lookups | 11% |
| Two forward passes | 8% |
| Step tables by channel | 7% |
| Pushforwards | 5% |
| Verifying its own proofs | 3% |
| Binding the weights | 2% |

So passes over the weights are under a quarter, and no part is large. We estimate the floor of this protocol at 0.3 core-seconds. In a whole cluster at 40 a second, provers had 35 of a result's 50 core-ms, and 30% of the rows were padding.

## The changes

| Change | Gain |
|---|---|
| A small batch's residual sums are step functions in any slice (56308ae1) | 9% of the slices at 64 rows |
| Three rounds of a product in the base field, and no weight made for every index of a pushforward (b4a8913c) | 9% of the slices of a network in floats |
| [No second verifying, and a pipeline](pipeline.md) | 3%, and up to 5% more at 64 rows |

| Left out | Why |
|---|---|
| Pairs in every batch | 4% of the slices at 64 rows, and the join grows by 7% |
| Two joins side by side | 0.15 s sooner by estimate, and 7% dearer |
| Keeping narrowed weights; binding them in 16 bits; a sum-check for the key that uses eq's structure; shorter tables of starts | Each is counted at under 3% |
| Keys at rate 1/4; ring switching | A new protocol. Not tried |

These are three runs in turn of `bench --scene in-line --warm-up 8s --duration 15s --beside live=75,files=200,bulk=500`, on a Zen 3 whose host was busy. The later build has the first two changes, and others to the scheduler.

| The 60M model, seconds | befe67e4 | e6235abf |
|---|---|---|
| Median | 5.3, 3.4, 3.4 | 3.2, 3.4, 2.0 |
| p99 | 8.2, 4.4, 4.5 | 4.2, 4.5, 3.2 |

The median forward pass took 0.12 to 0.21 s, the slices 0.6 to 1.1 and the join 0.44 to 0.75. Only about 15 of the 32 threads were busy, and nearly every batch was cut in two. A finer cut while threads are idle is the next thing to try.

## A further row

Each figure is over 0.2.1's, for a batch less a batch of one, from `BenchmarkPhases`. It counts the forward pass, the slices, the ends and the joins. Both builds ran at once on one crowded Zen 5 core, so it is good to about 3%.
0.2.1 runs the model twice here, as it does for live batches. Its keeper already ran bulk batches once.

| Model and rows, with AVX-512 | Run twice | Run once |
|---|---|---|
| 60M in 8 slices, 4,096. Its slices alone take 0.93 | 0.93 | 0.87 |
| A transformer of 8 bits, 64 | 0.86, 0.89 | 0.79, 0.82 |
| 500 trees, 2,048 | 0.92, 0.93 | 0.89, 0.90 |
| Four layers with `Gelu`, 1,024 less 16, in three runs | 1.06 to 1.09 | |
| The same, without joins | 1.21 to 1.24 | 1.05 to 1.09 |

With AVX2, on a Zen 3 with two threads a process and the builds in turn, the 60M model's row took 0.90 and 0.92 when run twice, and 0.86 and 0.89 when run once. Its slices alone took 0.94 and 0.93.
A third pair of runs, while the host was busy, gave 1.12 and 1.04.

**The aims of 0.7 and 0.85 are missed.** `Gelu` is now within its limit of 1.25, by less than the noise. Its figure with joins flatters it, since only the new build has a join at 16 rows. No op of [floats](exact-floats.md) changed.

## The predictions

`BenchmarkFit` measured the same kinds of model [as before](strips.md#the-predictions), with the `Gelu` network for the logistic regression. The measured times over the predicted were 0.72, 1.09 and 1.40 at the first, fifth and ninth deciles, and are
0.75, 1.00 and 1.34 with the new times. We divided those by 1.09, so that the median task keeps its prediction. Products had been too dear, and gates too cheap. No task took over 0.78 of its predicted memory.
