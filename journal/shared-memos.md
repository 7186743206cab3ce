# Hashing each key once, and the rest of publishing

## The problem

Three aims were still missed: half of 0.1.0's cost for the 60M model at 400 requests a second, half of its time to publish, and a prover of 4.5 GiB.
All figures are from four cores of a Zen 5 whose other cores were overloaded, and runs repeat within about 15%. Each is one run unless several are given.

We had guessed that the first lay in a batch's fixed costs. These are core-seconds for 256 rows in four slices, on one core:

| | Slices | Join | Seal | Stack | Forward pass and ends | All | The first such batch of a process |
|---|---|---|---|---|---|---|---|
| AVX-512, with keys kept whole | 2.0 | 0.6 | 0.2 | 0.16 | 0.2 | 3.2 | 10.9 |
| AVX-512 | 2.3 | 0.7 | 0.2 | 0.16 | 0.2 | 3.6 | 12.9 |
| AVX2 | 4.2 | 1.2 | 0.45 | 0.33 | 0.4 | 6.6 | 16.5 |

Outside the kernels we found nothing in a warm batch that would give 2%. AVX2's gap is in the kernels: 2.3 times for hashing, 2.7 for the forward pass's products, and 1.8 for lookups.
But every prover paid the last column again, mostly for hashing, and for each cut and lowering that it met. Its 6 s of preparing reached little more than the coarsest cut.

## Memos

| Option | Verdict |
|---|---|
| Go on preparing whenever idle | Every prover would still hash all twelve sets of keys, used or not. Not built |
| The publisher uploads the memos | No prover would ever hash. But by count they are larger than the model, and would have to be stored, backed up and retired. Not built |
| Provers fetch them from each other | The planner would have to name holders. Not built |
| **The scheduler keeps what provers send it** | Built. A memo is checked against the manifest's root, so nobody is trusted. A new scheduler starts with none |

Provers prepare a cut's keys in a random order, and so share that work. They leave small keys to their first use.

- **A last join's memo is not shared.** A publisher could name a false root, and a prover send its memo. Honest provers would then make stacks that don't verify, and be blamed.
- **A result says whether its prover had the memo.** Otherwise a simulated trial made the fixed cost seem 0.25 where it is 0.62. A prover that falsely says so only seems slower.
- Forecasts still expect each prover to hash. In ten simulated cold starts at a quarter of this speed, live work was refused in three without memos, and in none with them.
  A file of 5,000 took 32 to 38 s without. With them it took 34 to 40 s, and once over 45, of its 90. The planner's other simulations still run without memos.

| | Before | After |
|---|---|---|
| Four provers at 50 requests a second for 40 s, just after publishing: their core-seconds a result | 0.0316 | 0.0253 |
| Two provers, at 60 a second | 0.0185 | 0.0175 |
| Three starts of a prover with 200 versions: seconds until it is ready | 11.0, 10.9, 10.6 | 9.4, 6.8, 5.7 |
| Their core-seconds | 26, 23, 23 | 22, 13, 7 |

"After" also has the changes below, and quicker field kernels. So the memos' own gain is at most that. The first start found no memo, the second 16 and the third 28.

## Publishing

Only the publisher compiles. A sealer imports the file again, and then the provers load it and prove two trials.

| Change | Gain |
|---|---|
| The tuner lists a tree's queries once, tiles are chosen without garbage, and cuts are planned side by side | Four small models: 18.2 → 15.9 core-seconds. Planning had been a third of the wait, on one core |
| A wiring's scratch comes from an arena, and the gates' lists grow threefold | 15.9 → 14.1 |
| A step function's values are numbered without maps | 4.9 → 0.5 core-seconds for MiniLM, in the publisher and in every prover |
| Each op's inputs and each slice's twins are found once | They were 8% of compiling MiniLM in floats. Not timed again |

| With one prover, one version after another | 0.1.0 | Now | Ratio |
|---|---|---|---|
| 16 of an exchange's small versions, not used in tuning: seconds | 101 | 44 | 0.44 |
| Their core-seconds, of all roles | 309 | 123 | 0.40 |
| MiniLM, quantized: seconds | 51 | 40 | **0.79** |
| Its core-seconds | 117 | 107 | 0.91 |

Before these changes, eight small versions had a ratio of 0.51. All 200, with the 60M model, took 610 s after the first two changes. 0.1.0 was not given all 200.

**The large model misses its aim.** Half of its time is compiling. Over half of that is hashing and encoding the keys of 35 classes, which the commitment fixes. A quarter is the second trial, in 64 slices.

Two things lost. Writing a wiring row by row, and not column by column, gained nothing. Skipping any second trial that is no more of rows than the first made MiniLM's larger: 13.7 s for 9.7.

## Memory

A prover that was told it had ten cores served 200 versions at 80 requests a second. Of its 6.3 GiB, the heap had 1.4, tasks 1.0, and **whole keys 3.8**.
The 60M model has one set of 1.7 GiB for up to 64 rows, and another from 128 on. Each stayed for three minutes after any two uses.

| A large key is whole | Peak, MiB | The prover's core-seconds a result | The large model's median |
|---|---|---|---|
| From its second use within three minutes | 6,428 | 0.0232 | 5.9 s |
| From its second use within 10 s | 6,207 | 0.0229 | 5.8 s |
| From its eighth in a row | 3,969 | 0.0193 | 9.1 s |
| **From its fourth in a row** | 4,010 | 0.0184 | 13.2 s |

In the last two runs batches came every 7 to 10 s, and the largest keys were never whole. Builds shared the cores then, so we don't know how much of the longer waits is the rule's.
A batch without whole keys costs 0.4 core-seconds more: at 64 rows it took about 1.8 s, against 1.2 with them. Making them whole is dear too, since fresh pages are: that batch took 4.5 s.

With five cores and 40 requests a second one set did become whole, and the peak was 4,704 MiB, as it had been. **So the aim is still missed by 2% there**, and a prover that uses two sets every few seconds keeps both.

## Beside 0.1.0

Each pair ran in turn. AVX2 is `GODEBUG=cpu.avx512f=off`, on the same processor.

| | AVX-512: 0.1.0 | Now | Ratio | AVX2: 0.1.0 | Now | Ratio | Aim |
|---|---|---|---|---|---|---|---|
| A small batch of one request in a full stack, core-seconds | 1.73, 2.06, 2.05 | 0.22, 0.30, 0.31 | 0.15 | 3.11, 3.54, 3.27 | 0.39, 0.45, 0.41 | 0.13 | 0.2 |
| Its bytes | 105 KB | 11 KB | | | | | 16 KB |
| The 60M model, 64 rows, in a full stack | 5.0, 6.9, 5.8 | 2.0, 2.8, 2.7 | 0.46 | 9.1, 8.6, 8.0 | 3.6, 3.7, 3.9 | 0.43 | 0.5 |
| A lone request, median of 7 | 0.97 s | 0.38 s | 0.39 | 1.41 s | 0.54 s | 0.38 | 0.5 |
| `verify` as a process, median of 41 | 41 ms | 54 ms | 1.3 | 44 ms | 57 ms | 1.3 | 1.5 |
| That receipt | 105 KiB | 157 KiB | | | | | 200 KiB |
| The 60M model at 50 a second, or 30 with AVX2: core-seconds a result | 0.068 | 0.038 | 0.56 | 0.103 | 0.059 | 0.57 | |
| Its p99, at a target of 8 s, or 14 with AVX2 | 14.2 s | 5.7 s | | 14.4 s | 9.6 s | | |

The first two rows are means of four models. The 2M one alone has a ratio of about 0.2, and 18 KB. The last two rows don't stand for 400 a second, which needs 32 cores, as the average hour does.
