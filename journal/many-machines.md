# The 60M model on many machines

These runs were of an earlier design: its [slice argument](slice-argument.md) and its [stores](state-machine.md) have since been replaced, and it had no seal and no target latency.

## The question

Does the network hold 400 results a second on separate machines, through the loss of its scheduler and a tenth of its provers? And does
a core do as much among 200 provers as among 50? A core proves over 50 results a second, so the second question is whether gateways, stores
and one scheduler that had only seen 400 a second can carry 10,000.

## Getting the machines

| Asked for | Outcome |
|---|---|
| 253 virtual machines, 638 cores; then 40 with 150 | None could be had |
| 18 machines, 62 cores | The first runs at 400 and 35 a second (42eb32d). `earlier-performance.md` has later ones |
| 60 machines, then 50 more, then 103 more: 284 cores | The runs below |

Asking for everything at once made the most important trial wait on the least. And the first requests were sized for processors with AVX2
alone: these had AVX-512, and at 400 a second the whole network kept 5 cores busy.

## From 4,300 a second to 10,700

Provers of one core and 4 GiB, five stores of 4 cores, four gateways of 8. Every run is a row of [provers.csv](earlier-performance/provers.csv).
Waits had been [made to share calls](gateway.md) beforehand, since 400,000 of them would not fit, and the stores [rebuilt](storage.md). Proving
became faster between the rows too. In that table a commit with `~` is the nearest to what was run.

| Run | Provers | Offered | Results a second | p99 | Provers busy | The scheduler's machine busy | Its peak MiB |
|---|---|---|---|---|---|---|---|
| 1 | 50 | 2,500 | 2,276 | 30 s | 96% | 21% | 1,556 |
| 2 | 200 | 11,000 | **4,275** | 82 s | 44% | 87% | 1,591 |
| 3 | 199 | 12,000 | 10,832 | 31 s | 89% | 58% | 1,729 |
| 4 | 200 | 14,000 | 10,595 | 46 s | 84% | 87% | **2,062** |
| 5 | 200 | 14,000 | 10,747 | 40 s | 90% | 48% | 1,813 |

The first three lasted 2 minutes, and the others 6. In runs 2 and 3 one prover had by mistake an older program, and in run 3 so had one gateway.

**Run 2: the scheduler drowned.** Its answers came so late that provers lost it 442 times, every task seemed slow, and it rated the cluster at 2,700 a second. Of its 839 core-seconds:

| | Core-s | What was done |
|---|---|---|
| Verifying proofs, nine tenths of it slices' | 285 | Slices are left to their joins |
| Collecting garbage, some of it counted in the other rows | 218 | See run 4 |
| Serving a quarter of the public's calls | 110, and HTTP/2's share | It asks clients to go elsewhere |
| Looking for a free prover, under its one lock | 66 | It stops once all are full |

All but the third of those are paid by the batch, and batches were of 4,096: the ends of 8,192 need 2,237 MiB, and a prover offered half of its
4 GiB. It now offers all but 1.5 GiB, up to 2.5. That alone left one prover with 83 MiB free in run 3, so its heap has a limit too (338 MiB free at worst since).

Provers were also spending a tenth of their time in the kernel while half idle. Each kept some 400 connections to the others, and pinged every one after
3 s of silence, which grows with the square of their number. They now wait 45 s. The effect of this was not measured alone.

**Who verifies slices.** Three designs were weighed, and the last was built.

| | |
|---|---|
| The other gateways | Spreads the cost and keeps all of it, and every proof crosses the scheduler's network once more |
| Nobody but the joins | A false proof could then have its honest neighbours' thrown away, and their provers blamed |
| **The joins, and the scheduler as soon as anything is amiss** | Honest work costs nothing, and blame still rests only on what has verified |

Verifying slices fell from 32 ms each to 0.7. No promise about results ever rested on it: the root is verified three times. An independent review found
three ways in which a trusted prover could waste more time than before, such as by answering with junk at once and so being measured as fast. They are closed, with tests.

**Run 4: at the bound of open requests the collector took over.** The heap was so near its limit that collecting took 1,170 of the scheduler's 2,137 core-seconds, and
overshot 2 GiB. Each proof was copied about five times on its way through, in and out of CBOR. Now proofs follow their message as raw bytes and are sent from where they lie,
tenants' names are held once, and the limit is 1.75 GiB. Run 5 took 959 core-seconds, about 350 of them collecting.

**Wrong guesses.** The simulation had the bound of 160,000 open requests as the limit, and we expected the stores and the model's spread to be next. The bound
was one constant. The stores were never a third busy. And 200 provers have the model from the one scheduler in 33 s, so passing it from prover to prover was not built.
The simulation has no cost for the scheduler itself, which was all that mattered.

## A bug that only the small cluster showed

With 50 provers in overload, at most 16 batches are in flight, and some 50,000 requests wait in the queue. When the load stopped, the scheduler proved them
**16 at a time**: 193 such batches, until we ended the run with 45,606 accepted requests unanswered and late. See [scheduling.md](scheduling.md), item 6. The run was made again after the fix, and nothing was late.

Both runs gave about 2,450 a second, which is *less* for each core than 200 provers gave. Every role took more time for the same work than half an hour before, the
load generator too, so we put it down to the machines' hosts. The two sizes should have been run alternately, and 100 provers between them; there was no time for either.

## What is left

- The scheduler holds every open request's input, and every proof until it is joined. That bounds it at 400,000 requests, which at 200 provers refuses
  before the deadline does. With batches that take 22 s that allows about 16,000 a second (an estimate). Beyond it, inputs would have to go from the stores to the provers.
- A new scheduler took 4.6 s to list 187,000 open requests, and no result came for 10 s. A standby that followed the stores would take that away, for a second copy in memory.
- Provers of one core are idle while they fetch a slice's input, and on 4 GiB can't have batches of 16,384.

## The first trials on one machine

While there were no machines: five stores, two gateways and eight provers of 4 cores as processes of one 32-core EPYC with AVX-512,
at a load average of 19 to 59, from these runs and from other work. Commit 42eb32d, with stalls, one run each of 5 minutes. Nothing was refused, failed or late.

| Offered | Results | p50 | p99 | Core-s a result |
|---|---|---|---|---|
| 400/s; the scheduler and one prover killed at 195 s | 119,668 | 28 s | 43 s | 0.037 |
| 35/s | 10,533 | 37 s | 67 s | 0.097 |
| 35/s for 100 s, then 400/s | 84,044 | 30 s | 51 s | 0.039 |

The crowded machine spent over twice the core-seconds that the separate ones did, on the same family of processor. Smaller batches and
shared caches and cores are the likely causes; they were not told apart.
