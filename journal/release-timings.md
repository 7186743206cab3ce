# 0.3.0 in turn with 0.2.1

Every run is on 32 threads of a Zen 3, by [measure.py](release-timings/measure.py), with one task in 200 stalling. 3ea7f577 and 0.3.0 took turns, three times each, under the same generator. No result was failed, lost, wrong or late.
0.2.1 can't run `notes`, whose model it refuses, or `day`.

**The scenes were shortened to fit an hour.** Each run restarts every node of a cluster that earlier runs have used, so it begins cold. The drain is a large part of so short a run. In each cell the runs are in order.

## In line, the backlog and the 60M model

These ran at 545d744f. The host held the processors back for at most 2 core-seconds in each run.

| Flags | Release | p99, s | Core-ms a result | Bytes stored | Refused |
|---|---|---|---|---|---|
| `--scene in-line --warm-up 2s --duration 12s` | 0.3.0 | 0.94, 0.93, 0.91 | 22.2, 22.9, 22.8 | 1,963, 2,242, 2,247 | |
| | 0.2.1 | 2.97, 2.58, 2.50 | 36.6, 32.3, 27.8 | 1,422, 1,326, 1,616 | |
| `--model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s` | 0.3.0 | 3.82, 5.43, 5.17 | 25.3, 31.3, 29.4 | 430, 448, 440 | |
| | 0.2.1 | 8.91, 11.0, 8.41 | 38.1, 42.2, 43.8 | 811, 727, 741 | 0, 487, 687 of 23,819 |
| `--scene region-lost --warm-up 2s --duration 15s --lose-region power@4s` | 0.3.0, on six stores | 3.40, 2.64, 3.22 | 30.2, 31.0, 28.6 | 3,077, 3,168, 2,830 | |
| | 0.2.1, on three | 8.24, 7.06, 12.3 | 28.0, 24.9, 20.8 | 1,342, 1,355, 1,196 | |
| `--scene backlog --warm-up 1s --duration 8s`: in line | 0.3.0 | 1.11, 1.09, 1.02 | 17.5, 17.5, 17.7 | 395, 377, 395 | |
| | 0.2.1 | 2.61, 3.70, 2.68 | 19.0, 21.4, 18.3 | 372, 331, 356 | |

- The 60M model alone costs 0.66, 0.74 and 0.67 of 0.2.1's.
- After the lost region, 99.9% took 3.8, 3.1 and 3.6 s, against 8.5, 7.3 and 12.6. A result sent 13 to 14 KB between regions, against 14 to 19.
- In the backlog the live 60M model had 2.29, 2.26 and 2.04 s, against 2.98, 4.63 and 3.36. A result paid 29 to 30 core-ms.

Each of these is one run of 0.3.0:

| | Measured |
|---|---|
| `in-line` with `--round-trips 30ms,50ms,70ms --clients-in 3` | **p99 1.12 s**, and 99.9% in 1.23 |
| `go test ./test/inline -seconds 30`: Go's client at 100 a second, on the built-in stores; on PostgreSQL and S3 | p99 0.95; 0.96 s |
| The slowest of 71 to 99 calls each by `infer`, gRPC and Python, on either storage | 0.89 to 0.95 s. The line for `PUT` was lost from our record |

[The plot's runs](release-timings/wait-and-cost.csv) are `in-line` with `--target-latency`, and [plot.py](release-timings/plot.py) draws them. Its points at 1 s are the second runs above.
**A target of 3 s cost more than one of 2 s**, for the same wait. Only targets of up to 2 s close in convoys.

## The exchange

These have `--exchange 24 --duration 20s --job-lines 1000`. The build is cb364813 with an earlier form of the planner's last commits (43d08c1f), so it is not quite the release. The p99 is the live 60M model's, and then the other busy models'.

| Scene | Release | p99, s | The others' | Core-ms a result | Refused | Withheld, core-s |
|---|---|---|---|---|---|---|
| `average-hour`: 9,949 requests | 0.3.0 | 3.17, 8.08, 6.09 | 3.27, 4.31, 3.56 | 25.0, **63.2, 60.1** | 0, **694, 540** | 1, 69, 7 |
| | 0.2.1 | 6.23, 7.19, 6.14 | 5.32, 5.58, 4.96 | 43.7, 45.2, 41.6 | 0 | 68, 1, 0 |
| `peak --scale 0.1`: 20,010 | 0.3.0 | 4.03, 5.28, 4.88 | 3.59, 3.78, 3.77 | 22.8, 26.7, 26.3 | 0 | 0, 37, 3 |
| | 0.2.1 | 6.52, 6.35, 6.42 | 5.32, 4.88, 5.39 | 21.8, 21.8, 24.3 | 0 | 3, 0, 0 |
| `zone-lost`, likewise, at 6 s | 0.3.0 | 4.83, 10.3, 6.86 | 4.36, 5.46, 4.68 | 21.8, 26.9, 27.0 | 0, 80, 0 | 0, 54, 7 |
| | 0.2.1 | 12.4, 8.76, 11.5 | 7.32, 5.17, 7.63 | 21.4, 22.0, 21.1 | 0 | 0, 0, 0 |
| `zone-silent`, likewise | 0.3.0 | 4.85, 4.97, 5.62 | 3.99, 3.78, 4.38 | 22.2, 22.6, 21.3 | 0 | 0, 6, 1 |
| | 0.2.1 | 12.2, 11.2, 12.6 | 8.41, 5.24, 5.36 | 21.5, 21.8, 20.5 | 0 | 0, 4, 1 |
| `rollouts --rollouts 2 --restart all@2s+100ms`: 9,949 | 0.3.0 | 9.03, 15.2, 7.37 | 5.63, 5.26, 4.74 | **89.6, 98.2, 88.5** | **1,614, 2,030, 965** | 4, 6, 4 |
| | 0.2.1 | 9.61, 15.1, 9.57 | 8.02, 8.70, 8.16 | 53.9, 56.9, 53.8 | 24, 988, 0 | 4, 154, 7 |

In 0.3.0's runs the quiet versions' p99 was at most 10.5 s, and standard work's 40.7.

**0.3.0 is worse after a start.** Its first average hour followed the publishing, and so was warm. The other two followed a restart of every node, after `rollouts` had published more versions of the 60M model.
We guess that the provers were hashing keys ahead of their use. That was not traced, and is CS1 among [the known issues](../docs/known-issues.md).

## Beside the baseline

`--model large --provers 2 --rate 400 --duration 40s`, once each, with the exchange's build. [The baseline](baseline.md) ran its own `bench`.

| | Refused, of 15,202 | p99, s | Core-ms a result |
|---|---|---|---|
| c4ca6ae | 8,714 | 57 | 322 |
| 0.3.0 | 0 | 3.8 | 26.5 |

## In short

These are the ranges of three shortened runs each, in turn, on Zen 3.

| Scene | p99, s | 0.2.1's | Core-ms | 0.2.1's |
|---|---|---|---|---|
| `in-line` | 0.91–0.94 | 2.5–3.0 | 22–23 | 28–37 |
| `region-lost` | 2.6–3.4 | 7.1–12.3 | 29–31 | 21–28 |
| `backlog`, in line | 1.0–1.1 | 2.6–3.7 | 18 | 18–21 |
| The 60M model alone | 3.8–5.4 | 8.4–11 | 25–31 | 38–44 |
| `average-hour`, that model | 3.2–8.1 | 6.1–7.2 | 25–63 | 42–45 |
| `peak`, at a tenth | 4.0–5.3 | 6.4–6.5 | 23–27 | 22–24 |
| `zone-lost`, `zone-silent` | 4.8–10 | 8.8–13 | 21–27 | 21–22 |
| `rollouts` | 7.4–15 | 9.6–15 | 89–98 | 54–57 |

[Restarts refuse more work](../docs/known-issues.md) than they did.
