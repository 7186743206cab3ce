# Measuring: `load` and `bench`

Every figure in the project comes from these two commands, so each choice in them was made to err against us.

- **The loop is open.** Arrivals are drawn beforehand, and latency runs from the scheduled arrival to the verified receipt.
  A generator that waits for answers slows down with the system and hides its stalls.
- **A refusal is counted and not sent again.** A failed, lost or wrong request counts as taking twice the deadline.
- **Results a second are over the time for which traffic was offered.** That would flatter a growing backlog, so the report
  also gives the latencies by fifth of the run, and the time of the last result.
- **Costs run until the last result**, so the half-empty batches at both ends of a run are paid for. Short runs look dearer.
- **Costs come from each node's own metrics**, not from the operating system's account of child processes, so `load` gives
  the same figures for a cluster on many machines. A node that is killed from outside takes up to 5 s of its account with it;
  `bench` reads the metrics just before its own kills. Peak memory is since the node started, publishing included.
- **Scores are compared with the model 512 at a time**, after their latency has been taken.
- By default, 40 tenants send in proportion to 1/k, and the rate doubles for 5 s of every 30.

## What the first runs showed

On one 32-core EPYC with AVX-512 that other work was using too, with three stores, two gateways and eight provers of four cores.

| Model and load | Load average | Result |
|---|---|---|
| Demo, 400/s for 5 minutes | 30 to 49 | 119,668 verified, none refused; p50 26 s, p99 50 s; 6.7 ms a result: stores 3.6, gateways 2.4, provers 0.8 |
| 60M, 400/s for 2 minutes | 47 to 65 | 98% refused, and 3.6 core-seconds a result |
| Demo on one core, deadline 20 s, 100, 2,500 and 100/s | about 120 | none late, p99 16 s; refusals ended with the overload |

The first showed that with a small model the stores cost more than the proofs. The second was a bug: the scheduler
ruled out every size of batch but 16, because one join's predicted memory was over a prover's budget. No simulation had
had the real model's shapes.

Sending a file of 100,000 claims found another. `submit` once stood still for 30 s beside an idle cluster. A gateway
weighed a tenant against the heaviest that the scheduler knew of, and at the start of a burst it knew of none, so the
tenant seemed dozens of times heavier than the heaviest, and was told to come back in 30 s.

## The baseline on a machine with AVX-512

[The baseline](baseline.md) proper is c4ca6ae. These runs are of a later commit, and are the first to hold 400/s.

Commit 650e7eb, the same shared machine, `sliceproof bench --model large --rate 400 --duration … --deadline …`. The load
averages include the run's own 12 to 21 cores. Each row is one run.

| Deadline | For | Load average | Refused | Late | p50 | p99 | Core-seconds a result |
|---|---|---|---|---|---|---|---|
| 90 s, 1 task in 200 stalled | 5 min | 22 to 35 | 0 | 0 | 28.9 s | 61.6 s | 0.0320 |
| 45 s | 2 min | 27 to 36 | 0 | 0 | 20.8 s | 30.0 s | 0.0459 |
| **30 s** | 2 min | 33 to 36 | 0 | 0 | 12.7 s | 19.0 s | **0.0533** |
| 20 s | 90 s | 33 to 35 | 9% | 0 | 10.6 s | 14.8 s | 0.0645 |
| 30 s | 5 min | 21, rising to 101 | 57% | 6% | 14.7 s | 43.9 s | 0.0743 |
| 30 s, at 8daf38b | 5 min | 52 to 72 | 24% | 1.3% | 16.7 s | 31.4 s | 0.0548 |

So 30 s is the shortest deadline that was kept at 400/s, and only for two minutes. It needs 20 of the 32 cores, and in
both longer runs other work took more than the rest. Nothing failed in them. In the first the scheduler fell back to batches
of 16 for two minutes, which 840e73d has since addressed. A lone request took 3.8 s, and publishing 10 to 23 s.

With the demo's model, a lone request took 0.9, 1.1 and 1.0 s. At 8daf38b, 400/s for 5 minutes gave 119,668 verified
results, no refusal, p99 47.8 s and 4.6 ms a result. `make demo` took 12 s after the build on 8 cores, and 33 s on 2.
