# Cheaper tokens, and live notes beside files

A bulk job of notes of mixed lengths cost 17 core-ms a token on a Zen 5 and 32 on a Zen 3, against an aim of 7. The scene `notes` had a p99 of 43 s, against 10. RoBERTa's error was 1.47% of the spread, against 1%.

## Where the 17 went

| Part | Factor | How it is known |
|---|---|---|
| A position of the mix, in full batches on quiet cores | 8 core-ms | A token of MiniLM had 42,000 rounded values and 72 scores for each token of its class, at about 100 ns each. Half of all tokens are in the classes of 384 and 512 |
| Padding to a class | 1.25 | `bench` counts it |
| Busy cores | 1.3 to 1.5 | The same `BenchmarkTokens` took 4.7 and 7.0 core-ms at 64 tokens, and 11 and 14 at 512 |
| Joins, stacks, seals and the other roles | 1.8 core-ms more | `bench` |

So no role wasted much, and the cure had to be fewer values. In a profile at 512 tokens, lookups took a third, the two forward passes a quarter, and hashing a seventh. Finding the softmax's levels alone was 8%.

## What changed

These are core-ms a token for the reranking MiniLM-L6, from `BenchmarkTokens` with each change by itself. They are single runs on three crowded cores of a Zen 5, and so are good to about a tenth.

| | 16 rows of 64 tokens | 2 rows of 512 |
|---|---|---|
| Before | 8.2 | 14.6 |
| The levels in vectors | 8.4 | 13.3 |
| That, and two limbs | 7.2 | 12.1 |
| That, and the last layer for one token | 7.7 | 11.6 |
| All three | 6.5 | 11.5 |
| An earlier pair: before, and all three | 7.6 and 5.9 | 15.0 and 9.3 |

**Two limbs in place of a fit.** An encoder's layer rounded 18 values for each of its width, and 4 of them were the fit after its GELU. That result is a Read, so a second list at the same index gives it as two limbs of 9 bits.
Intervals bound each limb's product, and the low product's rounding takes the place of the one that the layer had. The price is a second product with the same weights. A decoder's stream has a unit for each token, and so keeps its fit.

The weights then have one unit for all rows, and real layers have a few rows that are 3 to 8 times the others. These were tried on RoBERTa, with one head throughout:

| | Error on like and unlike texts |
|---|---|
| Before | 0.56% and 0.80% |
| Limbs of ±410 | 0.51% and 0.67%. The weights' rounding was by far the greatest error, and the limbs' own a twentieth of it |
| Limbs of ±205, whose weights have a bit more | 0.42% and 0.67% |
| The same, with each row's sum kept exact | 0.59% and 0.63%. Dropped |
| The great rows in a coarser unit (6f1bd521) | 0.56% and 0.58%. Real tokens came within a third of the size that marks a request. Dropped |
| **A fit where a typical weight would be under 200** | Chosen. That is RoBERTa's last layer, and MiniLM's first |

All but the first row also have the two cures below. One text can move such a figure by 0.2 points, since a few texts are ten times as sensitive as the others.

**The last layer for one token.** `prepare` moves a pick back through every step that treats the tokens alone. It is a pass over the integer program, so it knows no family, and no result changes. A mean gains nothing.

**The levels.** The search read 16 queries of each key, 8 KiB apart, and made about three scalar passes. It now reads 64, and one vector load tries eight levels.

## RoBERTa

The guess was that its stream needed a second limb. An interpreter that rounds one kind of value at a time showed otherwise, on 12 unlike texts:

| Rounding | Alone | Cure | After |
|---|---|---|---|
| The weights before a GELU, which had one unit for all rows | 0.35% | The greatest row in 64 gets a curve of its own | 0.16% |
| All of the head, after the mean | 0.42% | A layer after a mean is taken of each token | 0.06% |
| The stream's gains | 0.16% | They have two limbs, which share the layer's rounding | 0.03% |
| The stream's fits and normalizations | 0.26% | None | 0.3% |
| Attention's values, and their weights | 0.29% | None | 0.3% |

A mean is nearly the same in every request, so it was fitted twice to a norm that says nothing. The head is trained anew in each run, and differs with the number of threads. The head that gave 1.47% was not reproduced, so the fair comparison is with this page's 0.80%.

## What was not built

- **Classes between the powers of two gain little.** A list pads all of a tensor's axes but one, and 384 channels or 12 heads take that one already. By the cost model, a row of 384 tokens costs 2.4 core-seconds and one of 512 costs 2.65. So in cost the mix is padded by about 1.35, and not 1.23.
  Two softmaxes, of 8 heads and of 4, would save about 5%.
- **Several notes in one row.** A row is one request, with one leaf. And scores grow with the square of the row.
- **Fewer tables.** Each slice pays about 0.1 core-seconds for its tables of ranges. Splitting a range's values costs as much in batches of two notes.

## Live notes beside files

In `TestLiveNotesGoBeforeAFloodOfFiles`, a simulation of the scene, live notes had a p99 of 9 s alone and 16 to 29 s beside a flood of files. Standard work gives way only until its due time, and too much of it had been admitted to be done by then.

| Option | Worst p99 of four loads | Verdict |
|---|---|---|
| As it was | 29 s | |
| Standard work with slack gives way for longer (6d0317b5) | 19 to 32 s, from a cold start that gave 41 | Files then took 70 s, which leaves no slack for a lost zone |
| Work that has fallen behind makes no room for more | 24 s | Adds nothing to the last row |
| The average of live work follows a rise in 8 s, and not 30 | 31 s | |
| The least backlog that standard work may have is measured in the time that live work leaves | 21 s | |
| The last two | 11 s | It refused standard work in two calm or flooded worlds of the other tests |
| **The same, for jobs only and by the time of in-line calls** | 11 s in the test's two loads | Chosen. For lone requests it left the provers idle |

So the simulation still misses 10 s by about a second. Letting live tasks pause standard ones from the start made no clear difference.

## SmolLM2

From its name, with `max_length=128` and 40 samples, `prepare` took 256 core-seconds and was refused at 1.20%. The median text was at 0.78%, and two of 14 and 20 tokens at over 3%. Most of that error is the same in all logits: without it the figure is 0.42%.
The stream's fits are its greatest source. The index of a fit has one more bit than its result, and reading that for the stream would gain about a sixth. It was not built.

With `tolerance=0.02`, a cluster of default settings ran on three crowded cores of a Zen 5. Compiling took 155 s there. Its eight provers took 20 GB for the trial, so only two were left running.
Five lone requests then took 29.8, 39.8, 39.7, 35.6 and 31.8 core-seconds over all roles, against an aim of 30, and 12 to 15 s each. The idle nodes take 6 or 7 of those core-seconds. `BenchmarkTokens` proves the same request in 13.8, and the difference was not traced.

## Measured

These are from 32 threads of a Zen 3, with AVX2. Every receipt verified. The later build also has other changes of the same hours: the pipelined forward pass, provers that don't verify their own proofs, and the convoys' prices.

| `bench --model notes --bulk 1 --count 200 --job-lines 200 --provers 6`, three times in turn | Core-ms a token, over all roles | Positions for each token |
|---|---|---|
| bed8b344 | 33.7, 37.9 and 37.7 | 1.21 to 1.24 |
| Now | 20.3, 28.3 and 27.5 | 1.21 to 1.25 |

The first run of each had just proved its trial. The others began with restarted provers, whose cold start is a likely part of so short a job. The provers took 95% in all.
No Zen 5 of that size was at hand. A token there has cost about half as much, which would be 10 to 14. **So the aim of 7 is still missed.** The model of `bench` reads its first token, and one that takes a mean gains less.

| `--scene notes` | Live notes: median and p99 | Refused: live, and in files | In line: p99 |
|---|---|---|---|
| [Before](lengths.md#measured), twice for 50 s | 19 to 23 s, and 43 to 45 | 29 to 36, and 90 | 1.8 to 2.3 s |
| With cheaper tokens and an earlier form of the rule for files, three times for 45 s | 13 to 21 s, and 30 to 35 | 7 to 11, and 80 | 1.6 to 2.1 s |
| Now, once for 30 s | 7.3 s, and 12.6 | None | 1.04 s |

The last row is one short run, so it doesn't show that the cluster keeps up for long. In the second row the provers used only 16 of their 30 threads. An in-line task needs about two, and pauses a note's task on all five of its prover's.
Live notes were proved as 1.6 times their tokens, since a short note rides in a longer one's batch.
