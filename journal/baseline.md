# The baseline

The baseline's [slice argument](slice-argument.md) and [stores](state-machine.md) have since been replaced. It is kept as a point of comparison.

Commit **c4ca6ae** is the first on which the whole network worked, before any tuning. Later versions are measured against it with one command,
alternately, at least three times each:

```sh
sliceproof bench --model large --provers 2 --rate 160 --duration 5m --faults stall=0.005,hold=120s
```

On an otherwise idle 32-core virtual machine (Zen 3: AVX2, no AVX-512), with the 60M model in 64 slices:

| Provers x cores | Deadline | Offered | Results a second | Refused | p99 | Core-seconds a result |
|---|---|---|---|---|---|---|
| **2 x 16** | **90 s** | **160/s for 5 minutes, three times** | **125, 148, 138** | 21%, 7.1%, 13% | 68, 68, 67 s | **0.257, 0.217, 0.238** |
| 2 x 16 | 60 s | 150/s for 75 s | 70 | 53% | 45 s | 0.563 |
| 8 x 4 | 60 s | 400/s for 100 s | 1.3 | 99.7% | 45 s | 23.3 |
| 8 x 4 | 90 s | one request | | | 20 s | 229 |

It kept every deadline that we gave it, by refusing. The shortest tried was 60 s, and cost more than twice as much as 90 s.
`prove` took 944 core-seconds and 21.8 GiB for 4,096 requests. [Performance](earlier-performance.md) has the comparison:
8daf38b costs 25% less by the medians, and takes all but 0.3% of the same load.

## What measuring it taught us

- **Small provers never left batches of 16.** A join's predicted memory was over a 4-core prover's budget, which ruled out every other class (9cad19b).
  We first blamed the trial batch's times. The comparison uses two large provers, where the baseline works, or it would credit one bug with a hundredfold gain.
- **We had tuned on the wrong machine.** The provers were written on Zen 5 with AVX-512, where a result costs [0.032 core-seconds](load.md#the-baseline-on-a-machine-with-avx-512).
  On Zen 3 it costs 0.178. Some of that is the kernels: on one and the same processor, AVX2 hashes a third as fast.
- **Slowness compounds.** A slower machine fits a smaller batch in the deadline, and so shares the fixed cost among fewer.
  Eight provers of 4 cores mostly proved 2,048 at a time, at 0.233; two of 16 proved 4,096, at 0.167 (7410719).
- **A short run flatters the rate.** Offered 400/s for 100 s, the machine reported 230 results a second, since it went on
  working for most of a minute afterwards. Over five minutes it holds about 160.
- **A batch for each request** costs 179 core-seconds (1b71cf6), a thousand times as much as a share in a batch of 4,096.

## After the second round

At 400 a second, alternately, the baseline costs 7.7 times as much on Zen 3, where it refuses 70%, and 1.8 times as much on Zen 5 ([the runs](earlier-performance.md)).

- **The second lesson above was wrong.** We blamed the width of AVX2 for a gap of five times, though forcing AVX2 on the newer processor made a gap of only two. The rest was [a stall](kernels.md)
  that the newer one doesn't have, and reading the machine code found it in minutes. A difference that the explanation doesn't cover is a bug until shown otherwise.
- **The shared host moves a result by a quarter.** Five runs on the Zen 5, of two commits that differ in one rule, cost 0.020 to 0.027, and the generator's own time moved with them.
  The first two (9488571) were to be paired with the baseline, which a mistake in our script didn't start. All are in `network.csv`.
