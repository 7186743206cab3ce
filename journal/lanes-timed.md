# The lanes in turn with 0.3.0

Three of the speed stage's figures need a machine that runs nothing else. In-line calls at 1 s, and the brief's load, may cost at most a tenth more for each result than in 0.3.0 (47e14bbb).
Live notes must have a p99 of 10 s, while the in-line calls beside them keep their second.

## Method

Every run is on a quiet machine of 32 threads, an AMD EPYC (Zen 3 in the last runs, where we read its family), by [measure.py](release-timings/measure.py). The machine is virtual, and each table below had a fresh one. "Withheld" is the core-seconds for which its host held the processors back.
The two commits took turns, three times each, and each used its own binary for the nodes and the load. A cost is the processor time of all roles for each verified result, without the generator's. One task in 200 stalls.

The models were published once, before the timed runs. So each run restarts every node of a used cluster, and begins cold. In each cell the runs are in order.
A run of `notes` has about 120 live notes, so their p99 is nearly their slowest.

## The last runs, at b13e41ee

**Both costs hold. Live notes miss their 10 s in all three runs.** No result was late, failed, lost or wrong.

| Flags | Commit | Core-ms a result | p99, s | Refused | Withheld, core-s |
|---|---|---|---|---|---|
| `--scene in-line` | 0.3.0 | 20.0, 23.2, 22.3 | 0.94, 0.96, 0.96 | 0 | 0, 1, 1 |
| | b13e41ee | 21.2, 23.0, 18.6 | 0.93, 0.93, 0.93 | 0 | 0, 3, 0 |
| `--model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s` | 0.3.0 | 34.7, 44.4, 30.1 | 6.5, 12.3, 5.9 | 0 | 1, **31**, 0 |
| | b13e41ee | 36.0, 33.5, 34.8 | 5.6, 5.5, 5.5 | 0 | 1, 0, 1 |
| `--scene notes --duration 45s`: live notes | 0.3.0 | 101, 91, 96 | 23.6, 19.4, 25.1 | 30, 30, 30 | 7, 12, 2 |
| | b13e41ee | 90, 98, 100 | **15.4, 12.0, 13.2** | 50, 0, 30 | **117**, 1, 4 |
| The in-line calls of those runs | 0.3.0 | | 1.17, 1.24, 1.20 | | |
| | b13e41ee | | **1.28**, 0.97, **1.01** | | |

- In line, the mean cost is 4% lower, which is within the runs' spread. The worst pair is 6% dearer.
- The brief's load has the same median cost. Without 0.3.0's disturbed run its mean is 7% higher, and the third pair alone is 16% dearer. So the tenth holds, but three runs show it only narrowly.
- The live notes' median was 8.4, 6.1 and 7.1 s, against 9.6, 8.2 and 8.9. The refusals are of all 13,605 requests. Their numbers suggest whole files of notes, but we did not record their kind.
- **The notes did better at 4485452b, below, than in any later run.** That was on another machine, and the two commits never took turns. So we can't say whether the host or a later commit made the difference.

| Mean core-ms a result | Commit | Stores | Gateways | Schedulers | Sealers | Provers |
|---|---|---|---|---|---|---|
| In line | 0.3.0 | 3.49 | 3.07 | 1.79 | 5.11 | 8.37 |
| | b13e41ee | 3.27 | 2.62 | 1.76 | 4.85 | 8.42 |
| The brief's load | 0.3.0 | 1.39 | 1.77 | 0.98 | 1.06 | 31.1 |
| | b13e41ee | 1.32 | 1.68 | 0.94 | 0.95 | 29.9 |

## Earlier trials

### Shorter runs, at 4485452b

No request was refused, late, failed, lost or wrong. At most 2 core-seconds were withheld in a run, and 7 in one of `notes`.

| Flags | Commit | Core-ms a result | p99, s |
|---|---|---|---|
| `--scene in-line --warm-up 2s --duration 20s` | 0.3.0 | 22.8, 21.0, 20.8 | 0.93, 0.95, 0.93 |
| | 4485452b | 22.8, 23.2, 20.3 | 0.89, 0.90, 0.92 |
| The brief's load, for 30 s | 0.3.0 | 44.0, 43.2, 40.3 | 5.0, 6.1, 6.2 |
| | 4485452b | 45.5, 41.5, 45.2 | 6.5, 6.1, 5.9 |
| `--scene notes --duration 45s` | 4485452b | 97.9, 87.2, 93.1 | Live notes **11.3**, 9.65, 9.58; in line 0.97, 0.95, 0.97 |

In line, the sealers' mean rose from 5.1 to 5.7 core-ms and the provers' from 8.5 to 9.0, while the gateways' fell from 3.0 to 2.6. The two dearer runs also stored 2,310 bytes a result, against 1,980 in the third, whose sealers and provers cost what 0.3.0's did.
So we put the rise down to more and smaller stacks, and not to the threads that wait awake. We did not count the stacks.

### What stands in the way of live notes

Three runs of `notes` followed, with the pacer's change (1b1ad49d), to read the scheduler's log of each batch. Their summaries were cut off by our own mistake, so only the batches are known.

- No live batch that we read stayed open for over 7.5 s. So the pacer did not hold them until their target was spent. Some did stay open for 9 to 12 s in the disturbed runs below, and we did not trace why.
- **The slow batches took longer than their forecasts.** One was open for 4.2 s and then took 7.0, where 3.6 was forecast. In the six runs below, the median live batch took 1.3 to 1.4 times its forecast, and one in ten took over 1.8 to 2.1 times. The batcher's margin is 1.3 times, or one repeated task.
- **The threads are no longer idle.** A run uses about 1,800 core-seconds, and its load lasts for about 70 s with the warm-up and the drain. That is four fifths of the machine. A wider margin would make smaller batches, whose fixed costs would need more. We did not try it.

### A live batch that yields less: not kept

A batch's tasks yield until it is due within the cluster's target, which is 5 s. So a batch of long notes, which closes at once because its proof takes 5 s, then waits behind older tasks of files.
In cc198cc1 we tried subtracting the batch's forecast from its spare time in `Workload.Yields`, for live batches with a longer target of their own. The base was 6db27e7d. **This machine's host was busy**, so the runs can't tell the two apart.

| | Withheld, core-s | Live notes' p99, s | In-line p99, s | Refused | Core-ms a result |
|---|---|---|---|---|---|
| As it is | 274, 280, 18 | 28.2, 29.8, 13.0 | 1.43, 1.46, 0.96 | 50, 50, 0 | 95, 94, 94 |
| Yielding less | 110, 28, 73 | 10.4, 10.5, 17.5 | 1.00, 1.35, 1.14 | 0 | 89, 90, 104 |

They do show how little room there is. When the host took an eighth of the processors' time, the notes took three times their target.

In the simulator's scene of notes, over twelve seeds, the change gained nothing at 1 and 1.5 times a Zen 5's costs. At 2 and 2.5 times it gained 0.1 to 0.3 s of a mean p99 of 8.0 to 9.3. That did not pay for another rule.
