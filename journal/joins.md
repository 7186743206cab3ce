# What a batch costs before its first request

**The problem.** At 22d300b a batch of the 60M model cost 180 core-seconds on a Zen 3 however few its rows, 70% of it in joins, and joins were half of its wall time.
Much of that was [a stall](kernels.md) of that processor. This entry is about the rest. The aim was to halve both the cost and the tail. The joins' were about halved; the slices' share and the root's were not.

## The account

Milliseconds for each child, in a join of nine slices of 1,024 rows: one profile of each, on one core of a Zen 5 held to AVX2. The second column has the wide hash and the faster kernels too.

| | 22d300b | After |
|---|---|---|
| Hashing the codewords | 119 | 76 |
| The tables' sum-checks | 76 | 36 |
| Encoding | 33 | 18 |
| The bus | 21 | 17 |
| Running the circuit | 21 | 9 |
| Filling the tables, recording and wiring | 16 | 12 |
| The opening, and the rest | 17 | 13 |
| **All** | **304** | **181** |

The machine was crowded, so each ratio below is of two programs run at once, on one core unless it says otherwise. Even so they vary by a fifth. After / before, with AVX2, in every run of `BenchmarkTask` that we made that way:

| | |
|---|---|
| A join at 1,024 rows | 0.38, 0.48, 0.50, 0.59, 0.61; with AVX-512 0.57, 0.61 |
| The same on four cores each, by the clock | 0.48, 0.48, 0.64 |
| A join at 16 rows | 0.37, 0.47, 0.48 |
| A slice at 16 rows | 0.67 to 0.89 |
| The root, whose shape is the format's | 0.96; on four cores each 0.81, 0.83, 1.01 |

## What was built

Each ratio is one such pair, of the commit and its parent.

| | A join | |
|---|---|---|
| **Two coefficients a round** | 0.85 | The summand is a cubic on each pair of rows, and its values at both follow from the last round. So a round needs only the two top coefficients, to which linear terms add nothing. Monomials that differ in their last column are one product, which makes a gate four and not sixteen. The proofs are the same bytes |
| **Lean tables** | 0.94 | What the rest of a row determines is not committed: a hash has 149 columns and not 173, and a gate 12 and not 16. The bus's claims then have degree three, which the tables' sum-check had already |
| **Strata of mixed depths** | 0.96 | 208 queries are 128 + 64 + 16, each group with its own strata. Queries of one stratum also share the last factors of their weights. 6% fewer hashes and gates |
| **Hashes run side by side** | 0.95 | A circuit is sorted by how many hashes each step waits for, so that vector kernels can run it. One hash at a time was the largest serial part. The key is now committed meanwhile |
| **A run for each common width** | 0.92 at 16 rows | [Runs](lookups.md) were powers of two, so a step took two. But there is room for 350 marks, and a layer has 230 to 540 widths. One layer's tables went from 622,000 runs and 66,000 offsets to 367,000 and 132,000. Its slice took 0.89, and that of a layer with wider steps 1.02 |

Small classes now choose rate 1/4, for 128 queries in place of 208. At 16 rows on the Zen 3 that was 35.5 and 36.1 core-seconds against 38.8, and at 128 rows no gain, in the first sweep below.

## The shape of the tree

Eight provers of four cores, each with its own setting, on an idle Zen 3. Each proved every task of a batch in turn, twice, and the second is counted. The *tail* is the clock's time for
one join of each level and the root. The *price* is what `whir.Goal` takes a verifier's hash to cost. Core-seconds, and the tail in seconds; two figures are two provers.

| Children, at the bottom and above | Price | 16 rows | 512 | 2,048 |
|---|---|---|---|---|
| **9, 9** | **8,000** | **40.1, 40.1; tail 2.5** | **55.4, 55.6; 2.6** | **98.3, 99.8; 2.8** |
| 9, 9 | 16,000 | 40.5, 40.7; 2.1 | 57.3, 57.4; 2.3 | 99.6, 100.9; 2.6 |
| 9, 9 | 32,000 | 42.1; 2.1 | 59.6; 2.1 | 118.6; 2.3 |
| 9, 3 | 16,000 | 41.5; 1.8 | 59.5; 1.9 | 102.3; 2.3 |
| 6, 6 | 16,000 | 42.0; 1.8 | 59.7; 2.0 | 100.0; 2.2 |
| 5, 5 | 16,000 | 44.1; 1.8 | 61.1; 1.8 | 105.2; 2.2 |

Every shorter tail costs core-seconds, and saves less than a second of a deadline of 90. So the tree stayed as it was. A price of 4,000 cost up to 10% more and had a longer tail. Thirteen children saved 1 to 4%, for larger tasks.

**A wrong result.** Our first sweep said that a price of 32,000 nearly halved the tail at 1,024 rows, for nothing. That prover's slices took longest, so it ran its joins when the others had finished and it had the
cores to itself. In the sweep above each keeps working until all are done. The first one's figures (rate 1/2, 4,000 and thirteen) lean the same way, towards whichever was slowest.

## Tried, and dropped

| | |
|---|---|
| Blocks of 32 or 64 packs in the tables' sum-check, and storing its columns a round sooner or later | nothing beyond the noise |
| Reading those blocks ahead in a burst | nothing with AVX2, and about 15% of that sum-check with AVX-512 on a crowded machine |
| More grinding | the tuner may take up to 20 bits, and takes 14 to 17: a bit saves 2.4 queries, and the next costs as much as all before it |
| Keeping circuits and keys between batches | [5% of the joins, for 1.3 GiB a class](recursion.md) |

## Counted, and not built

Estimates, as shares of a join.

| | Saves | Why not |
|---|---|---|
| Commit to every other round of a hash, and prove those between with a second sum-check | 25% | The only large one. It gives up the plain argument against ePrint 2025/118, that every S-box is committed |
| Rate 2/3 for the joins of slices | 7% | the join above them grows by 40%, and it is alone on the critical path |
| Fold a row in the table that hashes it | 5% | 20,000 gates a child go, but each wide hash gains 20 columns |
| Thirty bits from a limb, and no check of a bit that a swap checks | 3% | a second way to draw queries, beside the root's |
| Siblings off the bus, or paths chained in a row | 2 to 3% | a fourth table. The bus is a tenth of a join, less than we had thought |
| The second round of the tables' sum-check in the base field | 2% | |
| Fewer queries of the key, which is a true codeword | none at 4,096 rows, 6% at 16 | it doubles the second oracle |
| Fewer trees in a slice | | A link's root must be what its reader can compute, so it can't cover the writer's witness, and the key's must be fixed in advance |

The ends cost about 0.9 ms a request with AVX2, most of it the 47 hashes that the receipt's format fixes.
