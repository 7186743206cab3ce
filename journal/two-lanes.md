# Two lanes, at full size

## The questions

One machine runs an eighth of the peak, and its roles share their cores. [The runs past the peak](past-the-peak.md) had no traces, and their generators sent in-line and bulk work alike.

1. Before the lanes: in which step does an in-line call wait, at the peak and at 2.7 times? Where does each role's processor time go?
2. With the lanes: does each row of the targets hold, and what gives way next?

The targets are for 192 threads of provers in three regions, so that is the smallest cluster that answers.

## The method

Each of three regions, 30, 50 and 70 ms apart, had two stores of 4 threads, and a gateway, a scheduler, a sealer, eight provers and three generators of 8. One task in 200 stalled, there were 2,000 tenants, and the memory limits were the defaults.
One generator of each region sent the in-line calls, and a tenth of the 60M model's live ones. The other six sent the rest. The loads are those of [the runs past the peak](past-the-peak.md#the-method).

    sliceproof load --scene in-line --warm-up 0s --parts 3 --rate 2400 --beside live=60 --traces :4318
    sliceproof load --scene in-line --warm-up 0s --parts 6 --rate 1 --beside live=540,standard=1000,files=2000,bulk=4000 --job-lines 2000

The peak was the first load after the nodes' start. At twice the peak, and in line alone, all nine generators sent alike. Quantiles over several generators are rounded up to a tenth of a second.
Steps are of the generator in the farthest region. The machines' clocks differ by tens of milliseconds, which moves time between "record" and "answer". All calls went through the Go client.

| Cluster | Code | Processors | Most time that a host held back |
|---|---|---|---|
| 1 | 89ac0e64, before the lanes | Zen 5 | A gateway 16%, a prover 24% |
| 2 | Most of the lanes | Zen 4 | The scheduler 28%, the stores' leader 24%, a generator 46% |
| 3 | 1c4f01d4 | Zen 4 | A store 26%, a gateway 15% |
| 4 | 008f3ff7, and then 0.3.0 | Zen 4 | A gateway 16%, and 30% in the run with slow nodes; the scheduler 15%; a generator 36% |

**Each figure is one run.** Only the two versions on cluster 4 shared their machines. No result was wrong, failed or lost, but for one run that we stopped too soon, as told below. The clusters took 391 core-hours.

## The targets

| | Target | 0.3.0, cluster 4 | **Lanes, cluster 4** | Cluster 3 | Cluster 2 | Holds |
|---|---|---|---|---|---|---|
| The cold peak: in-line p99, s | 1.0 | 1.4 | **0.9** | 0.9 | 2.0 | Yes, in two runs of the last code |
| The same by generator, and in line alone | Within a tenth | | **0.83–0.91; 0.82–0.90** | 0.81–0.86 | | Yes |
| The live 60M model's p99 there | 2 | 3.2 | **3.0**, and 1.8 to 2.3 after 15 s | 2.8 | 3.3 | **No** |
| Twice the peak, for 60 s: in-line p99 | 1.5 | | **1.3** | | | Yes |
| 2.7 times: in-line p99 | 1.5 | 37, over 100 s | **2.1**, over 100 s | 1.3, over 60 s | 1.7 | **Not for long** |
| There: late; live calls refused | None | 67,302; 5,685 | **None** | None | None | Yes |
| Results a second, from 30 to 100 s; provers busy | 18,000; 80% | 14,000; 82% | **16,900; 87%** | 16,100; 83% | About 14,000; 81% | **No**, on Zen 4 |
| A gateway; a sealer with a sixth of its time: p99 of the calls of 5 to 10 s later | 2 | | **1.0; 0.9** | | 0.9; 0.9 | Yes |
| The stores' leader; the scheduler | 2 | | **2.9**, with 75 refused; **2.3** | 1.1; 1.2 | 2.2; 2.4 | **In one run of three** |
| In line alone, at a target of 500 ms: p99 by generator | 0.6 | Can't be asked for | **0.55–0.62** | | 0.70–0.78 | Barely: 0.6 over all, but not from the farthest region |

**Live notes on one machine miss their 10 s**: 12.0 to 15.4 s, against 19.4 to 25.1 for 0.3.0. [That page](lanes-timed.md) also has the two costs that may grow by at most a tenth, which hold. At the full peak a result cost 11.8 core-ms over all roles, against 10.9.

A slow node was stopped and continued every 50 ms or so, for 15 or 20 s. The scheduler got about a ninth of what it had used, and the sealer less. The calls that were in flight at the fault took up to 6.5 s for the stores' leader, and 9.3 s for the scheduler.
When both of those were killed at the peak, and started 20 s later, the calls around the kill had a p99 of 4.1 s. From 5 s later it was at most 1.0, and nothing was refused.

## Where the time goes

Each cell is the milliseconds of a median in-line call, and of the slowest 1%, on cluster 4. In 0.3.0 the client's queues are a part of the steps beside them.

| Step | [Limit](where-time-goes.md#the-method) | 0.3.0: the peak | 2.7 times | Lanes: the peak | 2.7 times | Alone, at 500 ms |
|---|---|---|---|---|---|---|
| Waiting in the client | 0 | | | 1; 1 | 3; 610 | 1; 1 |
| Send and record | 57 | 67; 60 | 159; 210 | 78; 95 | 125; 469 | 57; 65 |
| Open batch | 0 | 145; 164 | 417; 256 | 111; 179 | 195; 330 | 42; 88 |
| Forward pass and slices | 15 | 92; 281 | 285; 312 | 79; 110 | 122; 252 | 53; 69 |
| Waiting for a stack, and the stack | 5 | 148; 523 | 394; 360 | 145; 260 | 226; 293 | 118; 161 |
| Seal | 9 | 94; 110 | 102; 102 | 73; 93 | 75; 86 | 73; 87 |
| Store | 30 | 94; 198 | 195; 166 | 97; 109 | 124; 160 | 78; 81 |
| Answer | 28 | 138; 210 | 954; **37,045** | 69; 78 | 148; 198 | 68; 83 |
| The client's download and checks | | | | 6; 8 | 16; 11 | 6; 2 |

| Share of the machines' time: computing, sending, disk, held back, idle | 0.3.0: the peak | 2.7 times | Lanes: the peak | 2.7 times |
|---|---|---|---|---|
| Provers | 46, 3, 0, 2, 50 | 78, 4, 0, 2, 15 | 47, 3, 0, 2, 49 | 84, 3, 0, 1, 12 |
| The elected scheduler | 19, 11, 0, 1, 69 | 32, 13, 0, 2, 53 | 18, 12, 0, 6, 64 | 40, 15, 0, 5, 40 |
| The busiest sealer | 26, 2, 0, 0, 72 | 28, 2, 0, 0, 70 | 34, 2, 0, 0, 64 | 39, 2, 0, 1, 58 |
| The first gateway | 28, 13, 0, 2, 56 | 58, 20, 0, 5, 18 | 27, 12, 0, 3, 58 | 57, 18, 0, 4, 22 |
| The stores' leader | 12, 20, 1, 0, 67 | 20, 25, 1, 1, 53 | 13, 20, 1, 5, 61 | 23, 26, 2, 5, 45 |

**Before the lanes the last calls were last in one step, the answer.** Cluster 1 showed that first: 1,711 ms at the peak and 29,427 at 2.7 times, while no other step passed 210. We had expected the stores and the provers to matter as much. So most of the gain is the gateways' and the client's.
Now the slowest calls at the peak are those whose batch or stack was slow. At 2.7 times the provers and the gateways are busy, and no longer wait for each other.
In-line generators were under 30% busy. Four of the other six were over half busy at 2.7 times, mostly with their own plain runs of the model.

## What each change gains

The runs above have all of them together. Each of these pages times its own changes apart, where that was done, and has the options that lost.

- [Admission and the batcher](lanes-admission.md), [placement](lanes-on-the-provers.md), [the scheduler's process and the sealers](lanes-scheduler.md), and [the prover](lanes-prover.md)
- [The links, and a request's way in](lanes-links.md), [a segment's way into the log](lanes-chain.md), [a result's way out](lanes-readers.md), and [the client](lanes-client.md)

## What stands in the way

| Miss | What we measured |
|---|---|
| A median call takes 3.4 times its limit | A stack is 250 to 290 core-ms and a seal 200 to 220, so their limits of 5 and 9 ms were counted too low. On eight threads they take 176 ms, and [the splits that are left](lanes-prover.md) would save 2 to 4 ms each. A segment takes two round trips, since [recovery needs its copies before its commit](lanes-chain.md) |
| The 60M model's first 15 s | On cluster 3 its first batches of 256 took 1.2 to 2.0 s, and after 20 s 0.7 to 0.8. They also stayed open for 0.7 s and not 0.5. We guess at each prover's first use of a class, and did not trace it. The simulator does not show it |
| That model past the peak: a p99 of 4 to 5 s | Its slices take 1.3 s and its joins 0.7, against 0.46 and 0.25 at the peak. It is in the ordinary lane |
| In-line calls at 2.7 times, after 15 s | The gateways are 75% busy, and the scheduler is at its memory limit. With `GOMEMLIMIT=4800MiB`, on a new cluster, the scheduler computed for 28% of the time and not 40%, and the p99 was 1.5 s. We stopped that run's nodes as its load ended, by mistake, so its last requests have no figure |
| 18,000 results a second | The provers are 87% busy, at about 10 core-ms a result, so 192 threads of Zen 4 give at most 19,400. Cluster 1, of Zen 5, gave 17,500 before the lanes, and we got no Zen 5 again. The rate still takes 25 s to come |
| A slow leader | It is found out after 3 s. A new scheduler then [lists all open requests](lanes-scheduler.md) before it serves any, which took 1.2 s, and the stores' lead moves to its region 2 s later |
| Idle provers at the peak | Two of 24 were still under 6% busy there, with half of all the time idle. Past the peak the least busy had 54 to 79%, where 0.3.0's had 6% |
| A smaller planner | It has about 13,930 lines, against 13,707. Its functions that return yes or no fell from 158 to 152, by our own count |
