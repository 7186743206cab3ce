# The performance of release 0.1.0

These figures are for a generated model of 61.8M parameters. [`performance/`](performance) has their data, and the scripts that drew the plots.

## How it was measured

The code is that of version 0.1.0, at 1ee043d, on virtual machines with AMD EPYC (Zen 5) cores and AVX-512. Each figure is from one run, unless a range is given.
That commit is from before [the reviews' fixes](bugs/README.md). One benchmark at the peak has been [repeated across those](promises-checked.md#what-the-fixes-cost-at-the-peak), and the rest have not.
Figures marked † are of an earlier commit that makes the same proofs, and were not measured again. [The journal](measurements.md) has every run.

**The machines matter more than the commits.** They share their hosts, and the same code on the same kind of machine has cost up to 1.6 times as much on a busy host. Leave that much room.
We can't see the hosts, so we call one busy when the same proving takes clearly longer there.

Requests come through the public API in an open loop, from a cold start, for 5 minutes or in some runs 2 to 4. There are 40 uneven tenants, the rate doubles for 5 s of every 30, and one task in 200 stalls.
Latency runs from a request's scheduled arrival to its verified receipt. Every score is compared with a plain run of the model. The load generator's time is not in the cost.

## Latency and cost

These runs had one machine of 32 cores, which also ran the generator. None refused a request or was late. The default target is 5 s.

| Requests a second | Target | Provers | p99 | Core-seconds a result | Bytes stored a result | Usual batch |
|---|---|---|---|---|---|---|
| 400 | 5 s | 8 of 4 cores | **4.1 s** | 0.032 | 700 | 256 rows in 4 slices |
| 400 | 5 s | 4 of 8 | **4.8 s** | 0.029 | 610 | 256 in 2, and 512 in 4 |
| 400 | 60 s | 4 of 8 | 60 s | 0.014 | 330 | 8,192 in 8, and 16,384 in 17 |
| 35 | 5 s | 8 of 4 | **3.5 s** | 0.12 | 2,200 | 64 in 4 |
| 35 | 1 s | 4 of 8 | 2.6 s | 0.25 | 4,700 | 64 in 4, and 16 in 2 |

The bytes are for each store, with its index. Three more runs of the first row, of 2 minutes each, had p99s of 3.5 to 4.2 s, at 0.030 to 0.034.
On four machines of 8 cores with busy hosts, two runs at 400 a second **missed the target**, with p99s of 5.1 and 6.9 s at 0.047 and 0.038.

![Cost against p99 at 400 requests a second, for targets from 1 to 60 s](performance/cost.svg)

At 400 a second, a target below 5 s costs more and lowers p99 by less than a second. A target of 20 s has nearly all of the saving. The target is no bound: p99 just passed it at 60 s.

With the scheduler and one of eight provers killed, no request failed or was late. p99 was back under 5 s within 10 s, and stayed there. Over the whole run it was 5.3 s, and on the busy hosts 10.2 s.

![p99 of each five seconds, with and without the kill](performance/kill.svg)

## Against earlier designs

Each pair of commits ran alternately on one machine, three times each, for 5 minutes at 400 requests a second with two provers. Version 0.1.0 had a target of 60 s, which is about how long the others take.

| Against | Machine | Its core-seconds a result | Version 0.1.0's | Ratio of the medians |
|---|---|---|---|---|
| [The baseline](baseline.md), c4ca6ae | 32 cores | 0.0287, 0.0295, 0.0294 | 0.0137, 0.0138, 0.0135 | **0.47** |
| The previous design, 23ac7a9 | 32 cores of Zen 3, with AVX2 only | 0.0319, 0.0307, 0.0325 | 0.0218, 0.0228, 0.0230 | **0.71** |
| The same | 8 cores, on a busy host | 0.0187, 0.0237, 0.0210 | 0.0139, 0.0153, 0.0153 | **0.73** |

None was late. Only the 8 cores refused any: up to 25% for the previous design, and up to 1.3% for this one. Against the previous design the provers are cheaper by a third,
but the gateways and stores cost about 40% more, and a prover of 16 cores peaks at 13.7 GiB in place of 9.4.

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| Cost at a target of 60 s, against the previous design | at most half | 0.71 and 0.73 times, as above | **missed** |
| The same on 8 cores with AVX2 only, at 200 a second | at most half | 0.62 times: 0.016 against 0.025 to 0.027, in two pairs | **missed** |
| The same with AVX-512 and `--exact --slices 64` | | 1.00 times, in two pairs, so the gain there is all from coarser cuts | |
| 400 a second on 6 cores | none refused; p99 90 s | 0, 1.3 and 5.6% refused; 39 to 69 s. On a quiet host, none refused and 14 s † | **only on a quiet host** |
| The same on 8 cores with AVX2 only | none refused; p99 90 s | 7, 25 and 26% refused; 70 to 80 s. On a quiet host, none refused and 31 s † | **only on a quiet host** |
| 400 and 35 a second on 32 cores | p99 5 s | 3.5 to 4.8 s; on busy hosts, 5.1 and 6.9 s | **only on a quiet host** |
| 400 a second on one machine of 32 cores of Zen 3, with AVX2 only | p99 5 s | 8.5 to 9.4 s at 0.060 core-seconds, in three runs of 90 s | **missed** |
| 40 small models at 35 a second on 8 cores | none late | none late; p99 15 s. They store 31 GB a day † | met |
| A lone request on 32 cores | 1.5 s | 1.0 to 1.3 s in 14 tries, warm | met |
| A batch's fixed cost in 2 slices, without the seal | 7 core-seconds | 3.3 to 3.8 | met |
| The root and the seal | 3 core-seconds | 1.1 to 1.3 | met |
| `model publish` | 60 s | 19 to 22 s on 32 cores, and 33 to 45 s on 8; with AVX2 only, on the busy 8, 59 to 64 s | met with AVX-512 |
| `verify`, as a whole process on one core | 30 ms | 28 ms for a receipt of 109 KiB, of which starting takes 17; 20 ms on another machine † | just met |
| Memory of a 4-core prover, a gateway and a store | 8, 2 and 2 GiB | 5.3, 1.6 and 0.9 GiB at 400 a second; 7.4, 1.9 and 1.4 in [the long check](wider-checker.md#the-last-long-check). A gateway reached 2.3 in an overload of 200 provers † | met, but for that |
| 200 provers of one core † | 15,000 a second | 12,152, with 5% late | **missed** |

The project's goal, of 0.005 core-seconds at a p99 of 2 s, is far off on both counts.

## Two hundred provers

These runs were of an earlier commit. On 25 machines of 8 cores, 200 provers delivered 12,152 results a second when offered 14,900. The provers were what saturated: with 4 GiB each they prove batches of 4,096 rows in 17 slices,
at 0.013 core-seconds a result. At 400 a second their p99 was 6.3 s, with a target of 1 s.

In that overload every accepted request was proved on time, but the gateways delivered 5.4% of the results after the deadline, and an earlier run at 18,000 a second starved the scheduler and failed accepted requests.
The causes that we found are fixed, but **200 provers have not been run since**. Leave a cluster this large some room.

## Overloaded gateways

These runs, from shortly before 1ee043d, had 42 cores and models so small that the provers were never full. Three gateways of one core, of which one is the scheduler's, take 3,000 to 3,900 requests a second of 1,000 inputs. Each is one run, with no inclusion files, under a deadline of 90 s.
[The journal](overloaded-gateways.md) has the causes, the runs from before the fixes, and the rest.

| The bottleneck | Offered a second | Results a second | Late or failed | p99 | A gateway's peak |
|---|---|---|---|---|---|
| Gateways of one core | 3,600, 6,000 and 15,000, for a minute each | 3,400, 3,900 and 1,900 | none | 17 s | 1.3 GiB |
| The scheduler's seals, with 32 inputs and batches held to 4,096 rows and delayed by 12 s | 12,000 and 18,000, for a minute each | 9,100 | none | 49 s | 1.8 GiB |
| Three stores on one core, with 32 inputs | 24,000 for three minutes | 10,000, falling to 3,300 | none | 38 s, and rising | 1.3 GiB |
| Gateways of one core, and a client that never slows down | 3,600 and 15,000, for 35 s each | almost none at 15,000 | **most** | | 1.8 GiB |

The rest were busy.
The last row is from before callers [took turns](bugs/fixed/G1-one-flood-made-requests-late.md), and has not been run again on this cluster.
Nor has the third, but stores that were slowed to a few hundred results a second levelled off with none late.
