# The performance of the earlier design

**This page does not describe the present code.** It is the record of the design that ended at 23ac7a9, which had one cut for each model,
another slice argument, no target latency, no seal, and etcd in its stores. [docs/performance.md](../docs/performance.md) has the present figures.
That commit has this page's charts, and the commands that reproduce it.

The number that matters is **core-seconds per verified result, over all roles, while p99 stays under 90 s**. Unless another is named,
the model is the generated one of 61.8M parameters in 64 slices (`model generate --size large`), at 100 proven bits.

A batch has a fixed cost, of opening the weights and of recursion, and a cost for each request. Nearly all that follows comes from those two.
A busy cluster shares the fixed cost among thousands, and a faster one can fill and prove a larger batch within the deadline.

Every figure names its commit. The tables in [`earlier-performance/`](earlier-performance) hold the runs, the bad ones and the older ones too.
The system's code did not change between f0a45b3 and 23ac7a9. The proofs are the same bytes since 0f05b23: what changed after it is batching, the stores and the bounds on memory.

| At 400 a second, for 5 minutes | p99 | Core-seconds a result | Evidence |
|---|---|---|---|
| One machine of 32 cores, AVX2 (Zen 3) | 58 to 60 s | **0.030 to 0.031** | three runs (f0a45b3) |
| One machine of 32 cores, AVX-512 (Zen 5) | 54 to 56 s | **0.021 to 0.024** | three runs (f0a45b3) |
| 18 machines, AVX-512, the scheduler and a prover killed | 59 s | **0.021** | one run (f0a45b3) |

The goal was 0.08. In none of these runs was a request refused, late or wrong.

## One machine

Two virtual machines of 32 cores and 125 GiB, each with nothing else to do: an AMD EPYC of the Zen 3 generation, which has AVX2 and no AVX-512, and one of Zen 5.
Both share their hosts, the second noticeably. Three stores, two gateways, the provers and the load generator all run on the one machine.

The load comes through the public API, in an open loop: 40 tenants, the k-th sending in proportion to 1/k; twice the mean rate for 5 s of every 30;
fresh inputs; 1 task in 200 stalled for 120 s. Every receipt is verified and every score compared with a plain run of the model.
Latency runs from a request's scheduled arrival to its verified receipt. The cluster starts cold. The generator's time is not in the cost.

### Five minutes at 400 a second

With two provers of 16 cores, and seeds 1 to 3. On Zen 5 the runs alternated with those of the code before the work on memory and light load. None was refused, failed, late or wrong.

| | Zen 3: f0a45b3 | Zen 5: 107fb6b | f0a45b3 |
|---|---|---|---|
| p99 | **60, 58, 60 s** | 57, 55, 55 s | **56, 54, 56 s** |
| Core-ms a result, all roles | **30.3, 31.4, 31.5** | 23.6, 22.8, 22.2 | **23.7, 20.6, 22.8** |
| Of the median: provers, gateways, stores | 29.6, 1.3, 0.5 | 19.5, 2.2, 1.1 | 20.2, 1.8, 0.8 |
| Peak MiB: prover, gateway, store | 9,860, 925, 637 | 9,991, 988, 477 | 9,507, 944, 626 |

At this load that work made **no difference beyond the noise**: the stores and gateways cost a fifth less, and they are a seventh of the whole.
The Zen 3's figures are lower than those below, but were taken hours later on another such machine, so that is no gain to be claimed.

### Against the baseline

[The baseline](baseline.md) is the first network that worked. It can't use small provers, so both have two of 16 cores.
On each machine the six runs were made alternately, each of about 120,000 requests. None failed, was late or was wrong.

| | Zen 3: baseline, c4ca6ae | 9488571 | Zen 5: baseline | dc79489 | Target |
|---|---|---|---|---|---|
| Results a second | 106, 117, 121 | **399, 402, 400** | 399, 402, 400 | **399, 402, 400** | at least 100 |
| Refused | 74%, 71%, 70% | 0 | 0 | 0 | at most 1% |
| p50 | 55, 56, 58 s | 29, 33, 33 s | 32, 31, 29 s | 33, 32, 35 s | |
| p99 | 66, 69, 70 s | **60, 60, 63 s** | 63, 60, 60 s | **56, 55, 57 s** | under 90 s |
| Core-ms a result, all roles | 298, 281, 269 | **37.2, 36.6, 34.9** | 39.1, 40.7, 40.7 | **22.5, 21.5, 27.0** | at most 250 |
| Of the median: provers, gateways, stores | 265, 8.9, 7.3 | 34.0, 1.8, 0.8 | 33.4, 3.6, 3.6 | 19.4, 2.1, 1.0 | |
| The generator, apart | 6.3 to 7.1 | 3.6 to 3.9 | 4.4 to 4.5 | 3.7 to 4.6 | |
| Peak MiB: prover, gateway, store | 9,804, 491, 186 | 9,714, 931, 382 | 15,028, 810, 399 | 10,330, 949, 430 | 8 GiB for 4 cores; 2 GiB |
| Between nodes, a result | 105 to 113 KB | 58 to 59 KB | 59 to 62 KB | 56 to 58 KB | at most 500 KB |
| Archived on a store, a result | 409 to 422 B | 337 to 340 B | 334 to 338 B | 333 to 334 B | at most 1 KiB |
| `model publish` | 22 to 29 s | 17 to 18 s | 17 to 19 s | 12 to 16 s | 3 minutes |

By the medians a result costs 7.7 times less on Zen 3, and 1.8 times less on Zen 5. The first flatters us a little, since the baseline is overloaded: offered 160 a second it cost 217 to 257.
Most of the difference between the two gains is [one instruction](kernels.md) that stalls a Zen 3. No backlog grew: in no fifth of these runs was p99 over 66 s.

### Load

One run each, with the default eight provers of 4 cores. No accepted request was late.

| Processor | Offered | Results a second | Refused | p50 | p99 | Core-s a result | Batches | Commit |
|---|---|---|---|---|---|---|---|---|
| Zen 3 | One request | | | 2.8 s | | 39 | 16 rows | 0f05b23 |
| | 1/s for 3 minutes † | 1.1 | 0 | 27 s | 67 s | 2.8 | 16 and 128 | dc79489 |
| | 35/s for 3 minutes † | 35 | 0 | 33 s | 63 s | 0.072 | 2,048 | dc79489 |
| | 400/s for 5 minutes | 399 | 0 | 29 s | 58 s | 0.033 | 8,192 and 16,384 | dc79489 |
| | 900/s for 5 minutes, two provers | 901 | 1 request | 28 s | 42 s | 0.028 | 16,384 | f0a45b3 |
| Zen 5 | One request | | | 2.9 s | | 36 | 16 rows | f0a45b3 |
| | 400/s for 5 minutes; the scheduler and a prover killed at 2 | 399 | 0 | 34 s | 58 s | 0.022 | 16,384 | f0a45b3 |
| | 1,500/s for 5 minutes | **1,500** | 0 | 27 s | 39 s | 0.019 | mostly 16,384 | f0a45b3 |

† These two clusters ran side by side. In the trickle a result takes 4.8 MB between nodes and 12 KB in each archive. A prover of 4 cores peaked at 6.2 GiB in these runs, and a gateway at 1.8. At dc79489 the lone request on Zen 5 took 2.1 s and 25 core-seconds.

The most that either machine holds is not known.

**The first attempt at 900/s, at dc79489, had not ended** when it was stopped at 430 s, and its output was lost. [The search for why](a-run-that-did-not-end.md) found a bug that broke promise 2:
on busy cores a store could fail to tell the scheduler of some accepted requests, which then had no outcome until the next election. It showed in 9 of 82 real runs, one of them at 900/s, and in none of 179
since its fix (8de6e01). It fits all that is known of that attempt, but can't be shown to have been its cause.

Latency hardly depends on load, by design: the scheduler spends the deadline on filling batches, and refuses what would be late.
For quicker answers set a shorter `--deadline`, and pay for smaller batches.

**A batch for each request** would cost what the first row does: 1,000 times the cost in shared batches.

**Few large provers or many small ones** now cost about the same. When proving was slower the large ones won by 28%, since they fitted a larger batch into the deadline (7410719).

### Where a batch's time goes

A batch of 16,384 from the Zen 3's run at 400/s. The forward pass is done at 2.1 s, the slices at 15.7 and the root at 18.8.

The account, from a profile of a batch of 8,192 on Zen 3 with all 32 threads busy (dc79489), for each of a request's 62,000 results of a dense layer. With its share of the residual additions,
each takes 2.4 lookups and 2.4 committed values. The last column is an estimate from the kernels that the design was planned on, which were timed in cache on one core of a Xeon with AVX-512.

| | Share | ns an activation | Planned kernels would allow |
|---|---|---|---|
| Sums of fractions | 31% | 152 | 100: ten products a lookup, at 4.2 |
| Hashing | 30% | 147 | 125: 0.3 permutations of width 24, at 420 |
| The forward pass, twice | 14% | 71 | 135: 2,000 multiply-adds, at 0.068 |
| Encoding | 7% | 36 | 17: 4.9 symbols, at 3.5 |
| Openings, witnesses, circuits and the rest | 18% | 88 | |

The fixed cost, a seventh of that batch, is in those shares. **A verified child** costs 0.22 to 0.25 core-seconds against a budget of 5, and the root 1.1; [the journal](joins.md) breaks that down.

### Without the network

On Zen 3, at 0f05b23, one run each.

| `prove` | Keys | Proving | Core-seconds, keys included | Memory | Receipt |
|---|---|---|---|---|---|
| The demo's model in 4 slices, 16 requests | 2.0 s | 0.6 s | 16 | 0.4 GiB | 163.4 KiB |
| 1,024 requests | 5.8 s | 3.8 s | 206 | 5.7 GiB | 163.8 KiB |
| 4,096 requests | 5.4 s | 6.5 s | 276, or **0.067 a request** | 7.7 GiB | 163.9 KiB |

The keys took 0.4 and 4.0 s at 1b71cf6: making them has become slower. `verify`, as a whole process on one core, takes 31 ms (the worst of 63 runs: 43) and 29 MiB, and reports 100 bits.

### How cost grows

Provers alone, warm, in one process, on Zen 3; one run each, at 0f05b23. The last two columns are the line through a model's smallest and largest batch.

| Parameters | Slices | Core-s for 16 requests | 512 | 2,048 | 8,192 | Fixed, a batch | A request |
|---|---|---|---|---|---|---|---|
| 1M | 64 | 16 | | 28 | | 16 | 0.0054 |
| 15M | 64 | 26 | | 59 | | 25 | 0.017 |
| **60M** | **64** | 34 | 48 | 82 | 238 | **34** | **0.025** |
| 240M | 64 | 56 | | 157 | | 55 | 0.050 |
| 60M | 16 | 23 | | 75 | | 23 | 0.025 |

A request's cost follows the activations more than the parameters: at the same depth, four times the 60M cost twice as much.
Each slice adds 0.23 core-seconds to the fixed cost. So cut a model into no more slices than there are provers to keep busy, memory permitting.

## Separate machines

Eighteen virtual machines with 66 cores in all, each an AMD EPYC (Zen 5) **with AVX-512**: five stores of 2 cores, two gateways of 4,
ten provers of 4, and the load generator. Their traffic went through tunnels, with packets of up to 60,000 bytes and no added delay; the tunnels' time
is not in the cost. The load is as above. There was **one run of each**, one after another on the same machines, each on a new cluster.

| | 35/s for 110 s, then 400/s for 330 s, with failures | 35/s for 300 s | The same, earlier code | 3,000/s for 150 s, with failures |
|---|---|---|---|---|
| Commit | f0a45b3 | f0a45b3 | 107fb6b | f0a45b3 |
| Verified | 135,625 | 10,533 | 10,533 | 429,466 |
| Refused | 0 | 0 | 0 | 21,199 |
| Failed, late or wrong | 0 | 0 | 0 | 0 |
| p50, p99, worst | 35, **59**, 62 s | 32, **62**, 64 s | 31, 62, 63 s | 56, **73**, 79 s |
| Core-seconds a result | **0.0209** | **0.049** | 0.054 | **0.0173** |
| Core-ms of stores, gateways, provers | 1.2, 1.4, 18.3 | 9.5, 4.3, 35.6 | 13.6, 5.7, 35.0 | 0.3, 0.8, 16.1 |
| The generator's, apart | 2.7 | 4.0 | 3.6 | 2.4 |
| Batches | 16,384 at the peak | 2,048 | 2,048 | 16,384 |
| Peak MiB: store, gateway, prover | 681, 1,228, 5,217 | 338, 528, 1,915 | 242, 549, 1,954 | 1,114, 1,814, 6,468 |
| Between nodes, a result | 94 KB | 138 KB | 142 KB | 93 KB |
| `model publish` from a machine of 8 cores | 23 s | 28 s | 22 s | 22 s |

In the first run the scheduler's gateway and one of the ten provers were killed (SIGKILL) **while a batch was being proved**, and stayed down. The batch had 16,384 requests,
23 of its 64 slices were done and 19 running, and that prover held four chunks of its forward pass. The other gateway was elected 1.9 s later, had read the 18,962 open
requests 0.3 s after that, and had proved the same batch 13 s after the kill.

| Arrived at | 0-88 s | 88-176 s: the step | 176-264 s | 264-352 s: the kill | 352-440 s |
|---|---|---|---|---|---|
| p99 | 60 s | 59 s | 61 s | 54 s | 56 s |

These provers finish 16,384 requests in 9 to 15 s, and at 400/s are idle most of the time. The last run offered more than the 2,400 a second at which the scheduler put their capacity.
In it the scheduler was killed twice, and started again 10 s later. With one store paused its successor listed 101,726 open requests in 2.9 s, and with two stores dead 154,060 in 1.6 s.

At 35/s the stores and gateways cost 28% less than at 107fb6b, and a result 9% less. A store takes about 100 MiB more, for [its shortcuts](../docs/design/storage.md).
**Other machines of this description gave other figures**: for the first run and the second, 0.0215 and 0.050 at dc79489, whose system is that of 107fb6b, and 0.0165 and 0.042 at the older 42eb32d.
The machines share their hosts, so compare only runs that were made together. 42eb32d was not run beside the later code. At dc79489 a store archived 335 to 341 bytes a result at 400/s, and 419 at 35/s.

**A join receives** proofs and nothing else: 90 MB for the nine joins and the root of a batch of 16,384, or 1.2 MB a child, and 49 MB for a batch of 2,048.

**Overloaded** (dc79489), two such provers were offered 1,500 a second for 10 minutes. They delivered 537 a second at 0.0169 core-seconds over all roles, with p99 79 s and none late.
Their memory did not grow, but it peaked at 7,307 and 8,599 MiB, over the target of 8 GiB. A gateway peaked at 1,813 MiB and a store at 765.

Since then a prover's budget bounds its whole process. Side by side on one machine, in six minutes of overload with batches of 16,384 and a switch of versions, a prover of 4 cores
peaked at 8,333 MiB before (2e7702e) and **7,636** after (58cf54e), at 16.5 and 16.3 core-ms a result. Gateways peaked at **1,813 MiB** at ten times overload with a wait for each request,
and with 397,000 open requests of 1,000 values through a change of scheduler. [The journal](memory.md) has those runs.
On separate machines, through [the long check's](checker.md#the-last-long-check-of-the-earlier-design) overload, faults and three versions, samples every 5 s showed at most 7,166 MiB for a prover, 1,814 for a gateway and 991 for a store (f0a45b3).

### Two hundred provers

213 virtual machines of the same kind: 200 provers of **one core and 4 GiB**, five stores of 4 cores, four gateways of 8, and four load generators.
The load is as above, and about 1.3 and 1.7 times what could be done, for 6 minutes from cold. Capacity is the results that were verified in the last five.
There was **one run of each** at 98bf582, except that for 50 provers the gateways were at dc79489. [provers.csv](earlier-performance/provers.csv) has the worse runs too.

| | 50 provers | 200 provers |
|---|---|---|
| Offered, and **verified a second** | 4,200, **2,430** | 14,000, **10,747** |
| For each prover's core | 48.6 | 53.7, or **111%** (the goal is 70%) |
| For each core that was busy, over all roles | 53 | 65 |
| For each core that was provided, over all roles | 24 | 43 |
| Results; failed, late or wrong | 999,933; 0 | 3,987,296; 0 |
| p50, p99, worst | 71, 81, 82 s | 32, 40, 45 s |
| Core-ms a result: provers, gateways, stores | 16.7, 1.8, 0.5 | 14.2, 1.0, 0.25 |
| The generators', apart | 2.7 | 1.9 |
| Peak MiB: prover, gateway, store | 3,195, 1,813, 1,133 | 3,233, 1,813, 1,385 |
| Between nodes, a result | 115 KB | 119 KB |
| `model publish`, and within it the model's way to the last prover | 41 s, 9 s | 54 s, 33 s |

A core is not really worth more among 200. The machines share their hosts, and the same batches took 18% more of a core's time in the run of 50, half an hour later.
Allowing for that, the ratio is about **94%**. The tunnels' time, which is not in the core-ms, is in the capacity.

**The provers are what saturates**: they were 90% busy, the gateways under half, the scheduler's among them, and the stores under a third. Batches were of 8,192, the
most that 4 GiB allows. At 200 it is the bound of 400,000 open requests that refuses, before the deadline does, and that is why p99 is lower.
The next limits are that bound and the scheduler's 8 cores, at some 16,000 a second (an estimate). [The journal](many-machines.md) has the run in which the scheduler held the cluster to 4,275.

| On 200 provers, warm | Deadline | Results | Refused | Late | p50, p99, worst | Core-ms a result |
|---|---|---|---|---|---|---|
| **400/s for 5 minutes**, after 30 s in which 5% were refused | 10 s | 120,760 | 18 | 176 | 6.0, **8.0**, 10.6 s | 48 |
| 400/s for 5 minutes (shortly before 3106d2a) | 15 s | 120,778 | 0 | 0 | 6.2, 8.9, 11.5 s | 34 |
| 8,800/s for 3 minutes; the scheduler and 20 provers killed in a burst | 90 s | 1,585,554 | 0 | 0 | 23, 33, 35 s | 17 |

So **the lowest p99 reached at 400/s is 8.0 s**. A batch takes 4.7 s on provers of one core, so little more is to be had without larger ones.
After the kill another gateway was elected in 1.9 s, and had read the 187,000 open requests 4.6 s later. That was page by page: see [the stores](#the-stores).

## A thousand provers (simulated)

A real gateway, in a process of its own, scheduled for stand-ins that make a prover's calls to it over mutual TLS. They answer after the 60M model's task times, with real proofs of
a thin model that has its inputs and its tree. The requests went straight to the store, so the public's calls are not counted. Zen 5, crowded, 2 minutes a run (6dd201f, and c8b0cc2).

| Stand-ins | The scheduler's cores: idle | At 400 results a second |
|---|---|---|
| 1,000, two runs | 0.45, 0.50 | **0.42, 0.52** |
| 2,000 | 0.85 | 0.88 |

Nearly all of it is one poll a second from each prover, so one core would do for about 2,200. Verifying is 6% of it, and the state machine 0.005 of a core in simulation (dc79489).
What would saturate first is the scheduler's network when a version is published, since every prover fetches the model from it;
then, under a load that could keep them busy, [its cores and its bound on open requests](#two-hundred-provers). See [the journal](scheduling.md).

## The stores

Five stores alone, on one shared machine with one disk, with requests of 1,000 codes and stand-ins for the proofs.
[The journal](storage.md) has the designs that these replaced.

| Offered a second | Open at once | Core-ms a result, all five | Accept: p50, p99 | Peak MiB of a store |
|---|---|---|---|---|
| 35 | 300 | 11.8 | 123, 211 ms | 118 |
| 400 | 12,000 | 1.1 and 1.2 | 115, 220 ms | 238 |
| 15,000 | 684,000 | 0.29 | 58, 180 ms | 1,757 |
| 15,000, and etcd's leader is killed | 677,000 | | 57, 813 ms; no call failed | 1,785 |
| 15,000, more than they may hold | 822,000; a fifth refused | 0.39 | 82, 362 ms | 1,933 |

Most of an accept's time is the gateway's wait for a group. These runs are from before [the savings at light load](#at-light-load).
With 680,000 open, the killed store was redundant in 10 to 15 s. A new scheduler's listing took 2.9 s on four cores, against 14.8 s when it came page by page,
and taking it in takes about 1.4 s more.

Stores filled to **ten million results** through the ordinary calls, against stores with one batch, call by call in turn.
Medians in ms, with no wait for a group:

| | One request: one batch | ten million | 256 requests: one batch | ten million |
|---|---|---|---|---|
| Accept | 3.5 | 3.5 | 9.8 | 9.9 |
| Read: absent | 2.4 | 2.4 | 3.6 | 3.6 |
| Read: open | 2.1 | 2.1 | 3.3 | 3.2 |
| Read: a recent result | 0.86 | 0.89 | 2.5 | 2.5 |
| Read: any result | 0.83 | **0.92** | 2.4 | **3.0** |

So only a result picked from the whole archive is slower, by 0.1 ms alone, and by 0.5 ms in a group of 40 or 256. The archive was in the page cache.
A result older than the latest ten to sixteen million takes about 30 µs of a core instead of 10. Accept is as fast up to about fifty million, by estimate.
At ten million a store held 885 MiB and 381 bytes a result, in batches of 8,192. Under 1 KiB needs batches of about 200.
A restarted store answered after 2 s and was redundant after 20 s. An empty one took 82 s.

Through a gateway, an old result costs what its batch does, however large the archive is: the gateway reads the batch, rebuilds its tree and verifies its root proof.

| Median, with the gateway, three stores and the caller in one process | A batch of 256 | of 8,192 |
|---|---|---|
| `GET /v1/requests/{id}`, the first of its batch | 17 ms, 13 core-ms | 36 ms, 37 core-ms |
| Its receipt, straight after | 0.5 ms | 0.6 ms |

### At light load

Most of what stores and gateways cost at light load is threads waking up. They now let their timers be a millisecond late, and two polls are gone; [the journal](light-load.md) has the count.
Real clusters of five stores and two gateways, with a small model of 1,000 inputs, on one crowded machine. Before (2e7702e) and after ran at the same moment, for a minute, three times.
[On separate machines](#separate-machines) the saving at 35 a second was 28%.

| Offered a second | | Stores, core-ms a second | Gateways | Accept p50, ms | p99 |
|---|---|---|---|---|---|
| 0 | before | 241, 263, 259 | 49, 51, 54 | | |
| | after | **159, 172, 168** | **28, 30, 29** | | |
| 1 | before | 293, 307, 315 | 113, 98, 100 | 9, 8, 8 | 618, 26, 32 |
| | after | **210, 215, 218** | **89, 71, 74** | 8, 9, 8 | 476, 45, 33 |
| 35 | before | 367, 414, 400 | 145, 158, 158 | 125, 120, 116 | 215, 242, 214 |
| | after | **270, 298, 279** | **106, 114, 113** | 119, 117, 114 | 215, 249, 214 |
| 400 | before | 438, 459, 440 | 647, 680, 673 | 121, 123, 119 | 375, 280, 251 |
| | after | **333, 345, 337** | **528, 576, 553** | 122, 123, 121 | 324, 295, 309 |

At 35 a second that is 11 core-ms a result instead of 15 or 16.
