# The 60M model on many machines

## The question

Does the network hold 400 results a second on separate machines, through the loss of its scheduler and a tenth of its provers? And does
a core do as much among 200 provers as among 50?

## What was tried

| Asked for | For | Outcome |
|---|---|---|
| 253 virtual machines, 638 cores | 32 provers of 4 cores; and beside them 200 of 2 cores | None could be had |
| 40 machines, 150 cores | The first of those alone | None could be had |
| 18 machines, 62 cores | 10 provers of 4 cores | The two runs in `docs/performance.md` |

Two guesses were wrong. Asking for everything at once made the most important trial wait on the least, and left time for one run and
none for 200 provers. And the first requests were sized for processors with AVX2 alone. These had AVX-512, and the whole network kept
5 cores busy on average. The model was compiled beforehand on another machine; its upload and trial took 12 and 14 s.

## The same trials on one machine

While there were no machines: five stores, two gateways and eight provers of 4 cores as processes of one 32-core EPYC with AVX-512,
at a load average of 19 to 59, from these runs and from other work. Commit 42eb32d, with stalls, one run each of 5 minutes. Nothing was refused, failed or late.

| Offered | Results | p50 | p99 | Core-s a result |
|---|---|---|---|---|
| 400/s; the scheduler and one prover killed at 195 s | 119,668 | 28 s | 43 s | 0.037 |
| 35/s | 10,533 | 37 s | 67 s | 0.097 |
| 35/s for 100 s, then 400/s | 84,044 | 30 s | 51 s | 0.039 |

The crowded machine spent over twice the core-seconds that the separate ones did, on the same family of processor. Smaller batches and
shared caches and cores are the likely causes; they were not told apart.

## What to expect (simulated)

The cluster of `internal/scheduler/plan/sim_test.go` at a9e862b, with 1 task in 200 stalled, for 120 s after 80 s of warming up. The task
costs are rough guesses at a processor with AVX2 alone: a slice takes 1.2 core-seconds and 0.0015 a row, and a join 6. It has no network,
no stores, and no limit to a gateway's speed, so it is a guide to sizing and no evidence of the goal.

| Provers x cores | Offered a second | Accepted | p99 | With tasks 1.4 times as slow: accepted | p99 |
|---|---|---|---|---|---|
| 24 x 4 | 400 | all | 41 s | all | 65 s |
| 32 x 4 | 400 | all | 49 s | all | 59 s |
| 50 x 2 | 1,600 | 797 | 74 s | 461 | 90 s |
| 200 x 2 | 3,200 | 3,145 | 63 s | 1,929 | 90 s |

Slow, small provers use up all of the deadline's slack when overloaded. With fast ones the limit is elsewhere: a scheduler holds at most
160,000 open requests, and [scheduling.md](scheduling.md) has a simulation in which that leaves 200 provers 67% of the capacity a core
that 50 have, short of the goal of 70%. On the machines measured here it would be worse. The scheduler rated 40 of their cores at over
2,400 a second, and the bound allows 20,000 a second even if no request waits beyond a batch's 8 s (estimates). So expect 200 such provers to be
limited by the scheduler, the gateways and the stores, and to miss that goal.
