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

On one 32-core Xeon that other work was using too, with three stores, two gateways and eight provers of four cores.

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
