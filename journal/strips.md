# Rows on two kinds of processor

## The problem

A further row of the 60M model, at 4,096 rows, should cost 0.7 of what it did in 0.2.1 with AVX-512, and 0.85 with AVX2. Prototypes had reached 0.86 on one core of an Intel Xeon, and 0.77 with one forward pass.
Most of that came from lookups in doubles, taken a few packs at a time. Nothing had been timed on AMD.

## The result

**Both aims are missed on AMD.** Each figure is a batch less a batch of one, with its forward pass, slices, ends and joins, from `BenchmarkPhases`. Both builds ran at once on one core of a Zen 5 whose other
cores were overloaded, so only the ratios mean anything. They are good to about 3%. The new build also has protocol 9, which changed the joins and the keys' opening.

| Model and rows | AVX-512 | AVX2 |
|---|---|---|
| 60M in 8 slices, 4,096 | 0.93, 0.96 | 0.96 |
| The same, where both run the model once, as a keeper does | 0.99 | |
| A transformer of 8 bits, with 2 blocks of width 256 and 32 tokens, 64 | 0.92, 0.94 | 0.97 |
| 500 trees, 2,048 | 0.91, 0.95 | 0.99 |
| [Four layers with `Gelu`](exact-floats.md#fewer-ops-for-the-same-bits), each release's own prepared file, 1,024 less 16 | 1.28, 1.29, 1.41 | |

AVX2 is the same processor with `GODEBUG=cpu.avx512f=off`, before it had its own kernels for one pack. `Gelu` still misses its limit of 1.25, and its slices alone take 1.6.

The 60M model at 400 requests a second should cost 0.7 of 0.2.1 over all roles. These are three runs in turn on 32 quiet cores of a Zen 3, at 295914a8, of
`bench --model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s`:

| | 0.2.1 | Now |
|---|---|---|
| Core-ms a result | 40.6, 32.5, 32.9 | 29.0, 29.6, 28.8 |
| Of those, provers | 33.4, 26.6, 26.8 | 24.2, 24.7, 24.0 |
| Sealers | 3.3, 2.5, 2.8 | 1.1, 1.1, 1.1 |
| Median and p99, seconds | 3.0 and 7.1; 2.8 and 4.2; 2.7 and 3.9 | 2.4 and 3.4; 2.5 and 3.8; 2.4 and 4.3 |

**That is 0.88, and misses too.** The median request waits only 0.5 s in its open batch, so the batches are small, and we estimate that over half of their proving is fixed. Twice the rows would give about 0.68, for a median of about 3.1 s. That was not run.

**Nothing here was timed on Intel.** The prototypes' kernels in doubles are unchanged, and gave 0.90 there. But they now run in the loops of this page, on another layout. The tests force that path on any processor with AVX-512, and compare whole proofs.

## The roofline

One core of the Zen 5 does 16 vector operations a ns, of which 8 may be products, and it has the 64-bit product at full speed. When its other thread is busy, each thread gets about 8 in all. It reads a line of memory in 1.8 ns, and in 3.4 when the machine is busy.
These are ns for each activation, with the other thread busy, from a profile before strips.

| Part | Measured | Counted | What counts |
|---|---|---|---|
| 1.75 lookups | 25 | 17, or 29 with memory | 64 operations each, or 83 with a point, and two lines of memory |
| Hashing and encoding | 17 | 11 | 590 operations a wide hash |
| The products of the forward pass, twice | 9.4 | 9.5 | 5 operations for 128 products |
| Runs, histograms, binding, openings, joins and ends | 22 | not counted | Many steps of 1 to 4% of a row |
| **All** | **73** | | |

A core with nothing beside it could go twice as fast, and none was to be had. The kernels by themselves are at the limit of a busy core: a product of two packs is 144 operations in 18 ns, and a fold is 124 in 15.
So fusing them can save only the operations between them, which we counted at a tenth. **What stands in the way is memory.** It is a third of a lookup, and Go has no prefetch instruction.

The Intel prototype gained because integer products are slow there, and because that processor fetches while it computes. Neither holds here.

## Memory

| Reading or writing 32 KiB that is in no cache, between stretches of arithmetic | ns a line |
|---|---|
| Loads in order | 1.9 to 2.3 |
| Loads from two, four or eight pages side by side | 3.7 to 4.8 |
| `copy` to it | 2.6 to 3.0 |
| `clear` | 1.3 to 1.5 |

On an idle machine a steady stream hid wholly behind arithmetic, in bursts of up to 32 lines. **We built on that, and it was the wrong guess.** On the busy machine only bursts of one or two lines hid. A fold that read
its strips as it needed them waited 10 ns a line. So a block is read in one burst as before, and a new block is cleared before it is written.

## Each change

Lookups are `BenchmarkLookups` with weights of one, over the code before.

| Change | Zen 5, AVX-512 | AVX2 |
|---|---|---|
| The prototype's doubles (49e3e139) | Lookups 1.65 to 1.9. A third of that time was its fold, waiting for memory | Not used |
| Strips, with no reading ahead | Lookups 1.11 | 0.9 to 1.05 on an idle Zen 3, and 1.05 with all its threads busy |
| Strips, and a block read in one burst | Lookups 1.00 | |
| **That, and `clear` before writing** | **Lookups 0.89 to 0.98** | 1.10 through the kernels for vectors, and **1.02** with kernels for one pack. Without `clear`, 1.13 |
| **`MulSum` reduces once**, and `Dot` widens once | 38 to 26 ns a pack, and 12.6 to 11.5. Both are in the rows above | |
| **Two quads' byte products added in 16 bits** | The forward pass 0.94 | Not timed apart |
| **A bias added as its product is stored**; **two histograms** | Counted at 2% of a row each, and not timed apart. With the row above, the forward pass takes 0.83 to 0.94 | 0.82 |

Strips stay though they gain AMD little, since one set of loops now serves integers and doubles.

| Left out | Result |
|---|---|
| Reading the next block in bursts of 64 lines between kernels (9394a951) | Lookups 1.10 |
| Touching 4 to 32 lines between a strip's steps (4209c723) | 1.10 to 1.23 on the busy Zen 5, and no gain on the Zen 3 |
| Touching every other line | 1.25 |
| Hashing reads its columns one after another | 197 ns a hash from memory, as before |
| Sixteen channels' rows weighed in doubles (bb3a8265); vector kernels in doubles (54a67448) | On Intel 1.01 of a batch of 4,096 and 0.97 of one of 512; and 0.99. On the Zen 5, twice as slow |

| Counted, and not built | Gain in a row |
|---|---|
| The first two rounds with 141 sums in place of 159, and with eq widened beforehand | 2% |
| Poseidon2's constants inside its reduction | 0.7% |
| Lists that skip the Montgomery conversion | 0.9% |
| Low words by `VPMULLD` and quotients by doubles | 121 operations for 144, but more of them are products |
| Tables that are multiplied by eq once | None |

## One forward pass for every class

A keeper already runs a standard or bulk batch once ([how](keeper.md)). **Live batches still ran it twice.**

| Design | Saves | Why not |
|---|---|---|
| A batch of one slice is run by the prover that proves it | 3 of 86 core-ms for a forest, and 1 of 101 for a network of 2M, at 64 rows | About 1% of the batch with its stack and seal |
| One prover runs the batch, and keeps one slice's witness | Half a pass in two slices: 3% at 512 rows, by the profile | The other slice starts about 60 ms later |
| Each slice's prover passes the rows to the next, and answers for all | A whole pass: 7% of the proofs at 512 rows, and 9% at 4,096 | An honest prover would be blamed for the next one's lie |
| The same, with a task for each slice's pass | The same | Disputes, copies and recovery all go by chunks of rows, and would each need a second form. Not built |

The last has [since been built](pipeline.md), with no second form.

## The predictions

`BenchmarkFit` measured the tasks of six models: perceptrons of 2M and 15M, a forest, a transformer of 8 bits, and a small BERT and a logistic regression in floats. These are the measured times over the predicted,
at the first, fifth and ninth deciles, for those same tasks on one overloaded core. No other models were tried.

| Before | After |
|---|---|
| 0.73, 1.07, 1.52 | 0.68, 0.95, 1.26 |

We divided the new times by 1.13, so that the median task keeps its prediction, and kept the old time of a key's element. Products of activations, gates, and the forward pass's values and weights had been too cheap. No task took over 0.78 of its predicted memory.
