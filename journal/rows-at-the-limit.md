# Rows with the proof frozen

## The problem

A further request of the 60M perceptron cost 0.70 to 0.76 of what it did in 0.1.0, and the goal was 0.6. A live slice kept 2 to 3.6 cores busy. No byte of a proof could change any more.

## The result

Each figure is a batch less a batch of one, over the same of 0.1.0, for the forward pass, the slices and the ends. Both builds ran at once on the same two or four cores of a Zen 5, whose load was about 200.
It is the mean of two to eight batches, with their range. Nothing was tuned to these models. The build had the leaner loops that were later taken out, so today's figures may be up to 2% higher.

| Model, rows | AVX-512 | Goal | AVX2 | Goal |
|---|---|---|---|---|
| 59M in 52 layers and 8 slices, 4,096, one forward pass | 0.64 (0.57 to 0.69) | **0.6, missed** | 0.70 (0.67 to 0.73) | 0.7, level |
| The same with two passes | 0.71 (0.65 to 0.82) | **missed** | 0.78 (0.74 to 0.81) | **missed** |
| The same, 512 | 0.81 (0.75 to 0.86) | **missed** | 0.87 (0.81 to 0.93) | **missed** |
| 14M from `quantize_static`, 8 bits, no residual sums, 2,048 | 0.50 (0.42 to 0.61) | 0.6 | 0.42 (0.38 to 0.51) | 0.7 |
| VGG-16 at three quarters of its width, 128 | 0.43 (0.34 to 0.49) | **0.4, missed** | 0.45 (0.39 to 0.55) | 0.5 |
| ResNet-50 from `prepare`, 8 bits, 4 | 0.54 (0.49 to 0.58) | **0.4, missed** | 0.57 (0.55 to 0.59) | **0.5, missed** |
| Two blocks of GPT-2, 16 bits, 16 | 0.60 (0.54 to 0.80) | **0.5, missed** | 0.55 (0.48 to 0.63) | 0.6 |
| MiniLM, 8 | 0.55 (0.51 to 0.60) | **0.5, missed** | 0.61 (0.55 to 0.67) | **0.6, missed** |
| 350 trees of depth 7, 2,048 | 0.63 (0.55 to 0.76) | | 0.65 (0.60 to 0.71) | |

[Earlier](rows-again.md), on one core and from other files, ResNet-50 gave 0.34 and GPT-2 0.5. We did not find why they differ.

## The roofline

A core does 12 vector additions or 6 multiplications a ns while its sibling thread is idle. With both busy it does 7 to 9 instructions a ns of most mixes, loads and copies included. The shares are of the 60M model's slices at 512 rows, with AVX-512.

| Part | Share | Instructions, counted | At 9 a ns | Best measured |
|---|---|---|---|---|
| A lookup | 34% | about 100 | 11 ns | 15 ns |
| A wide hash | 21% | about 960 | 107 ns | 95 ns |
| 512 products of bytes | 5% | 47 | 5.2 ns | 3.1 ns |
| A fold of 16 elements, within the lookups | 5% | about 195, and now 165 | 22 and 18 ns | 22 and 17 ns |

So only fewer instructions help much. The profiles of MiniLM, VGG-16, ResNet-50 and a forest are as flat, with 34 to 42% in lookups and 14 to 26% in hashes.

## What each change gains

**Plantard's reduction** for products by constants was kept (`field/linear_avx512.go`). Go's only wide product with AVX-512 keeps the low 64 bits, which is just what that reduction wants. Folds and combinations take a fifth less time.
Slices took 0.980 at 512 rows and 0.975 at 2,048. AVX2 and Intel's processors don't use it.

| Left out | Result |
|---|---|
| Unrolled base kernels, inlined inner products, and with AVX2 two passes of `DotRows` for four (a5edb937) | 0.4 to 1% with AVX-512, and 1.1 to 1.6% with AVX2 |
| A histogram of a channel's indices before `DotRows` | By the profile, 2% with AVX2 at 1,024 rows and 0.3% at 512; with AVX-512, nothing and a loss of 1% |
| Two S-boxes interleaved, since we guessed that the hash waited on its chains | No gain |
| Binding a batch of eight rows at its row point first | 3.5% of MiniLM in one run, but its classes were chosen without the memory for that |
| Adding products of bytes in 16 bits; leaves without the Montgomery conversion; round constants inside the floats' reduction | Each counted at 1 to 2%, and not built |

## A slice's cores

**Much of the low figure was the crowded machine.** Two slices of 512 rows kept 1.8 of four cores busy beside other work, and 3.2 when they had priority over it. At 256 rows they kept 3.0, and at 1,024 3.3. Eight cores were not tried.
About 6% of the work at 256 rows is outside any shared loop. A quarter of that is the short rounds of fractions, and the rest is the transcript, the verifier that the prover runs, and many smaller things.

| At 256 rows on four cores | Cores in use | Time | Core-seconds |
|---|---|---|---|
| Smaller tasks in grinding, sum-checks, trees and sums, in eight pairs of runs | 3.1 | 0.97 | 1.01 |
| That, and helpers that spin for 30 µs, in four | 3.3 | 0.98 | 1.07 |

Runs of one build differed by more than that, and no user would feel it. Neither was kept.

## The predictions

One table of prices both chose a model's classes and predicted its tasks, so it could not be fitted again. Now `proof/work.go` counts, `frozen.go` chooses and `cost.go` predicts. This prints new times for the last:

```sh
go test ./internal/proof -run '^$' -bench Fit -benchtime 1x -model '/some/folder/*.onnx'
```

We fitted 456 tasks of 15 models on two crowded cores. We then divided the times by about 1.08, so that joins keep their ratio to stacks and seals, and kept the old time of `perPlace`, whose new one was worse for MiniLM.
These are the measured times over the predicted, at the first, fifth and ninth deciles, for 250 tasks of nine other models.

| | Before | After |
|---|---|---|
| Slices | 0.91, 1.22, 1.57 | 0.79, 1.04, 1.34 |
| Ends | 0.92, 1.09, 1.63 | 0.84, 1.00, 1.42 |
| Joins | 0.93, 1.09, 1.39 | 0.92, 1.07, 1.37 |
| Forward passes | 0.70, 1.26, 2.54 | 0.67, 1.02, 1.65 |

**A forest's slice took up to 1.12 of its predicted memory**, at 16,384 rows. Each split now counts 28 bytes, and no task took over 0.91. Most take 0.5 to 0.7, and we left that margin, since the measurement misses garbage and further cores' buffers.
