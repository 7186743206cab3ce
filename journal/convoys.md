# Convoys: one wait on the way to a second

**The problem.** Under a name's target of 1 s the median request took 2.0 s ([the baseline](in-line.md)). It waited three times: 133 ms to be recorded, 255 in its open batch, and 305 for a stack.
That stack left by the cluster's headway of 650 ms, had gathered every version's batches, and took 850 ms.

## The least wait and cost

Let V versions each close a batch every T seconds, and let m batches share a stack. A batch's first request waits for T, and then for the **path**: the batch's own tasks (its **lead**), the stack, the seal, the commit and the answer.
Any other wait only shortens T. So

    T(m) = target − record − path(m) − margin        cores = V · (batch + (stack(m) + seal(m)) / m) / T(m)

A larger m shares the seal, and shortens T. With the steps measured on a Zen 3 (a batch 150 core-ms; a stack of three units 500 core-ms and 180 ms, each unit 115 and 37; a seal 520 and 160), six versions and a margin of 90 ms:

| m | T, s | Cores | Core-ms a result at 300 a second, provers and sealers |
|---|---|---|---|
| 1 | 0.43 | 13.1 | 44 |
| 2 | 0.40 | 9.0 | 30 |
| **3** | 0.36 | **8.2** | **27** |
| 6 | 0.25 | 9.1 | 30 |

Those steps are apportioned from one run, in which the planner chose m = 3 and T = 0.36 s by itself. **So no other m is cheaper, and a margin of zero would save only a fifth.** What is left is the steps themselves: 10 ms off the path saves 3% of the cost, beside its own core-ms.

## The design

| Choice | Why | What lost |
|---|---|---|
| The batches of one stack close at one moment, and the stack leaves when they are proved | The wait for a stack falls from 305 ms to 10 | A shorter headway keeps two waits, which add up in the worst case |
| No period and no size is computed. The most urgent batch leads, and another joins if the convoy's requests then cost less than each would alone | One rule covers 5 a second, uneven rates, mixed targets and the 60M model. Versions fall into step by themselves | A period for the cluster needs a case for each of those. It was not built |
| The member that a convoy delays most sets its penalty | At first the leader did. A 60M batch that could not be on time then took small batches along, and their simulated p99 was 1.6 s, against 1.1 | |
| `submit` of a few claims asks for 85% of the target | The Python client starts a process for each call, which adds 0.1 s. Its p90 went from 1.0 s to 0.88, like the other ways' | Aiming every request at 0.9 s would cost a third more |
| The margin is three mean deviations of the lead and of the rest, by the clock | The forecasts know no queues and messages, and the old allowances alone were over 0.5 s | Steering by the share of late requests: one stall moves it as far as 150 good batches do |
| A pacer for each version, with parts in proportion to a batch's cost, up to three times the median | With one pacer, the 60M model at 2 s held the small versions' batches open for up to 1.7 s | Equal parts put the versions out of step: p99 1.55 s in simulation, against 1.3 |
| Short tasks are **narrow**: two count as one, and one alone pauses nothing | The pacer counted a task of 40 ms on two cores as a whole prover, and held batches back with four fifths of the cores idle | A larger share alone. Beside a flood it left the provers idle, and then took the flood's time |
| Convoys get 65% of the provers' time, whatever else there is | | 75% less the other work: the callers' wait then depended on that work, 1.4 s against 0.95 |
| Any live batch that is due within 2 s joins a convoy, while little is ahead of it | A cluster whose own target is 2 s had a simulated p99 of 1.9 s at 5.3 core-ms, against 2.3 s at 7.6 | |

The stores' timers shrink by the power 1.5 of the target, below 4 s (`store.Hurry`). Recording fell from 133 ms to 27. That costs the stores about 2 core-ms a result at 300 a second, and gives T back about 0.2 s.

## Stalls

One task in 200 stalls, so about 2% of convoys have a stall. The rule by time found a stalled stack of 180 ms about 310 ms after it should have ended.
A prover now reports an attempt that draws no challenge for 0.1 s and half of its expected time, or whose answer has not left 50 ms after it was computed. The stall of `--faults` is of the second kind.
The report cuts the prover's poll short, so it costs no message while nothing stalls. A count of challenges in every poll would have cost 20 messages a second for each prover.

## Measured

These are from a quiet machine with 32 threads of a Zen 3, which is about half as quick as a Zen 5. One task in 200 stalled. Every request verified, and none was refused.
The first two rows ran in turn, three times each. Each other row is one run, so its p99 rests on a few batches.

    sliceproof bench --scene in-line --warm-up 6s --duration 20s FLAGS

| Flags | p50, s | p99, s | p99.9, s | Core-ms a result | Bytes stored |
|---|---|---|---|---|---|
| 3ea7f577, `--target-latency 5s` | 2.11, 2.02, 2.05 | 3.73, 3.73, 3.73 | 4.10, 4.05, 4.14 | 18.5, 17.3, 17.3 | 1,220 |
| None: 300 a second | 0.68, 0.69, 0.69 | **0.93, 0.94, 0.94** | 0.98, 0.98, 0.96 | 29.5, **26.2**, 23.8 | 2,340 |
| `--rate 5 --duration 40s` | 0.47 | 0.96 | 0.97 | 537 | 60,000 |
| `--sudden 200`: the burst | 0.93 | 0.96 | 0.96 | 23.3 | 2,220 |
| `--round-trips 30ms,50ms,70ms` | 0.70 | 0.92 | 0.97 | 32.4 | 3,750 |
| `--beside files=200,bulk=500 --rollouts 1` | 0.69 | 1.02 | 1.13 | | |
| `--rate 2400` | 0.74 | **1.51** | 1.92 | 8.7 | 1,060 |
| `--beside live=75,files=200,bulk=500`: in line | 0.85 | **1.26** | 1.38 | | |
| The 60M model in that run, with a target of 2 s | 3.07 | **4.71** | 4.82 | | |

The median cost is 1.51 times that of 3ea7f577, where the limit is 1.5. A median request spends 24 ms being recorded, 228 in its open batch, 74 in its own tasks, 14 waiting for its stack, 159 in the stack, 137 in the seal, 14 being stored and 34 in the answer.

| Change | p99, s | Core-ms |
|---|---|---|
| Before | 2.65 | 36 |
| The stores' timers and convoys, with protocol 8 | 1.35 | 44 |
| Protocol 9, members of one unit, stalls by progress, narrow tasks and the pacers | 0.96 | 39 |
| The later kernels, seals and slices | 0.94 | 26 |

Those steps were not measured further apart. The third was on a host that held the processors back.

**What stands in the way.**

- **The 60M model misses 2 s on this machine.** Its forward pass, slices and join took 1.9 s beside the other work, and the rest of its path 0.6 s, before any time in an open batch. In simulation, at a Zen 5's costs and with no other dear work, its p99 is 2.1 s. No Zen 5 of that size was at hand.
- **At 2,400 a second** 20 of the 32 threads were busy. The slowest 1% spent 546 ms in slices and 445 in the stack, against a median request's 113 and 168. Why was not traced.
- **A noisy host doubles the cost.** The margin grows, so convoys close sooner and are smaller: 53 to 57 core-ms, at a p99 of 1.2 s. Only the pacer bounds that.

**Every way in** was measured on five crowded cores of a Zen 5, beside 100 calls a second, with `go test ./test/inline -seconds 20 -v`. The p90 of `PUT` and wait, `infer`, gRPC and Python was 0.84, 0.84, 0.87 and 0.88 s, from 38 to 72 calls each, and the Go client's p99 was 0.99.
PostgreSQL and S3 on loopback added about 10 ms to recording, 20 to storing and 10 to the answer, and p99 was 1.01 s against 1.03. In one other run on the same busy machine it was 1.7 s.
The Go client adds a call to its shared poll within 0.5 s, which is before a result that is near its target.

## Not built

| Idea | Why not |
|---|---|
| Start a request's work while its acceptance is committed | The commit takes 5 ms on one site, and it is spent in the open batch in any case. It would lengthen T by 1 to 2%, or a tenth between regions, and the scheduler would have to prove requests that the stores may yet refuse |
| Tell the scheduler when a task's computing ends, to free its slot | That word would travel as long as the answer does. Convoys get two extra slots instead, so none of their tasks waits for one |
| Provers kept for convoys alone | Beside files and bulk work the p99 is already that of a cluster without them |

## Other waits

`Dispatch` ran twice for each answer, and looked at every prover for each waiting slice. It now runs once for the events that queued for the planner's lock, and looks once for each batch.

**A flood after an election (IL2).** A new scheduler had no prices, so nothing overflowed, and other tenants waited 75 s in simulation. It now places those requests again once it has their price, and they wait 16 s.
Without an election they wait 4 s. The rest was not traced.

**A lost zone beside a standard flood (IL1).** Live calls at the default target waited 18 to 24 s behind work that was past its due time, though far from its deadline. The rule of 1a1728fa, which puts them in line meanwhile, [had starved a file](in-line.md#what-failed) on a slow machine.
It is back, with two changes: those calls close as convoys within 15% of the time, and only if live work needs under half of the cluster. Their simulated p99 is 4.8 s, and the flood's worst wait 72 s, where it was 70.
Without the second change, six slow simulated clusters finished their files as soon as before, but live p99 rose in five of them, by up to 2.3 times. With it they behave as before.

**The brief's load.** Larger batches would cut its cost at the default target, and lengthen its waits. These figures are simulated, for the 60M model at 400 a second on eight provers of four cores.

| Rule | p50; p99, s | Provers' core-ms |
|---|---|---|
| With an aim for the median, and a stall found by time | 1.9; 3.1 | 9.6 |
| No aim for the median | 2.3; 3.9 | 8.6 |
| **That, and a stall priced as progress finds it** | 2.5; 4.1 | 7.9 |
| Convoys | 3.3; 4.9 | 7.6 |

The third is taken, for batches whose own tasks take over 0.4 s. Convoys would spend the whole target. On the Zen 3, in turn with 3ea7f577, for 35 s each:

| | p50, s | p99, s | Core-ms a result |
|---|---|---|---|
| 3ea7f577 | 2.85, 2.70, 3.20 | 4.18, 4.16, 9.86 | 35.3, 31.6, 44.2 |
| Now | 2.73, 2.77, 3.08 | 3.79, 3.67, 12.64 | 26.8, 26.4, 39.2 |

In the third pair the host held the processors back for 111 and 140 core-seconds. The first two give 0.76 and 0.83 of the cost, and **the aim of 0.7 is missed**. Before this rule, other runs gave 0.88.
