# When the gateways are the bottleneck

[On 200 provers](measurements.md#two-hundred-provers) an overload starved the scheduler and failed accepted requests, results reached their clients late, and a gateway passed its 2 GiB.
We reproduced the first two on 42 cores, and found their causes. Both are fixed for our own clients, but [a client that never slows down](#what-is-not-fixed) can still swamp the gateways.
**The 200 provers were not run again.**

## The small cluster

Six virtual machines held three gateways, three stores, two provers of three cores, and the generators. The models had two layers of width 16, so the provers were never full.
The *thin* one has 1,000 inputs, as the 60M model does, and the *tiny* one has 32. Gateways and stores were held to their cores by `taskset` or `GOMAXPROCS`. Clients spare the scheduler's gateway, so two did the serving.
On one core each, those two take 3,000 to 3,900 requests a second of the thin model. The load was open loop, from 40 uneven tenants, with no bursts and `--no-inclusion`. The deadline was 90 s. There was one run of each row.

A *slow* build stood in for the 200 provers' batches. It allows no batch over 4,096 rows, and holds each request for 12 s before the planner sees it. That patch is not in the history.

## Intake collapsed

| | Gateways | Client processes | Offered a second | Verified | Busy | Late or unanswered | p99 | Gateway's peak, MiB |
|---|---|---|---|---|---|---|---|---|
| Before, thin | 3 of 1 core | 6 | 2,100, 4,200, 8,400, for 30 s each | 78,637 | 33,822 | **329,689** | | 1,837 |
| Before, tiny | 3 of 2 | 6 | 6,000, 9,000, 12,000, for 40 s each | 645,774 | 162,080 | **274,007** | | 1,919 |
| The new client alone, thin | 3 of 1 | 6 | 3,000, 5,100, 12,600, for 30 s each | 265,969 | 354,610 | 0 | 16 s | 1,322 |
| The new gateway alone, thin | 3 of 1 | 6 | 3,600, 6,000, for 40 s each | 166,402 | 217,266 | 0 | 32 s | 1,753 |
| Both, without the probe, thin | 3 of 1 | 48 | 3,600, 6,000, 15,000, for 35 s each | 300,670 | 560,112 | 0 | 21 s | 1,717 |
| **Both, thin** | 3 of 1 | 24 | 3,600, 6,000, 15,000, for 60 s each | 575,700 | 899,228 | 0 | 17 s | 1,355 |
| Both, thin, with the scheduler's gateway serving too | 2 of 1 | 24 | 3,000, 5,100, 12,600, for 35 s each | 205,107 | 520,263 | 0 | 51 s | 1,938 |
| **Both, tiny and slow** | 3 of 3 | 24 | 12,000, 18,000, for 60 s each | 1,092,308 | 708,804 | 0 | 49 s | 1,866 |
| Both, tiny, with the three stores on one core | 3 of 2 | 12 | 24,000, for 180 s | 1,046,790 | 3,267,811 | 0 | 38 s | 1,334 |
| **The new gateway alone, thin** | 3 of 1 | 6 | 3,600, 15,000, for 35 s each | 116,085 | 101,921 | **432,644** | | 1,894 |

The runs that collapsed were stopped 60 or 90 s after the load, and their unanswered requests include those that were never accepted. p99 is that of the worst client process, and "busy" includes what the client did not send.

At 4,200 a second the gateways stopped answering within 30 s, and they had not recovered a minute after the load. Four things fed each other.

1. **Only memory bounded the queue.** The budget has room for over 20,000 calls, which is about 15 s of one core's work. Calls timed out after 8 s, when the work was already done, and clients sent them again.
2. **Clients opened connections without limit.** net/http dials for every call that finds the connections full, and a late ping closes one with all its waits. A gateway had 1,700 open.
   The scheduler's spent 21% of its time on TLS handshakes, 9% on timers, and 9% on passing over a connection's 1,000 streams.
3. **The flood moved to the scheduler**, since the gateways that had failed were now excluded just as it was. Its provers seemed to fall silent, and it resigned because a seal had taken over a minute.
4. **Results queued behind submissions**, in the connection's window and at the tenant's lock for parsing. Calls for results failed with 400, as their bodies had not arrived in 20 s.

Each fix is a bound, or takes away a shared queue.

- A gateway works on at most 1,024 `PUT`s for each core. They are divided among tenants by the same `Budget` as its memory. The rest are busy before they are parsed.
- A client has at most 256 submissions in progress at a gateway, on a connection of their own. One that can't be sent in a second is busy. `Submit` queues instead.
- A refused request is not passed to a gateway that has itself been busy in the last 3 s. With six gateways, 20 refused requests had taken 120 calls.
- When a gateway's exclusion runs out, one submission probes it. Before, each client gave the scheduler a full share every 3 s, until the first hint came back. At 15,000 a second that filled its core. It now uses under a third.
- A list of IDs is parsed under another lock than a submission.

We did not build a controller on the queueing delay, or an adaptive window in the client. Either would waste less: at 15,000 a second, refusals take so much that results fall from about 3,400 a second to 1,900.
With the scheduler's gateway serving as well, on one core, they fell to about 1,000, and the oldest open request reached 45 s. So three gateways are much better than two.

### What is not fixed

A gateway must read a call and look up its ID before it can say busy. Our old client stands for any that keeps sending and dialling however long the answers take. The new gateway survived it at 6,000 a second,
though with many 503s and few results. **At 15,000 it collapsed as before**, and the scheduler resigned. With the scheduler's gateway serving as well, 16,500 a second on two gateways of three cores left almost nothing accepted.
The remedy would be to read less from a tenant that is over its share, and to bound the handshakes. We did not build it: a connection's tenant is unknown until after the handshake, and a stream that is held back stalls the others on its connection.

With the stores as the bottleneck, results fell from 10,000 a second to 3,300 over three minutes, and the oldest open request rose from 4 to 34 s. That run does not show where the rise ends.

Later runs went on until the oldest open request stopped growing older. They had two cores in all, so the three stores were slowed instead: all were stopped together for most of every 100 ms.
Each is one run of `sliceproof bench`, with two gateways, one prover, a model of 32 inputs and a deadline of 90 s.

| The stores ran, of 100 ms | Offered a second | For | Results a second | p99, by fifths of the run | Late, failed or lost | A store's peak |
|---|---|---|---|---|---|---|
| 15 ms | 4,000 | 450 s | 767 | 16, 17, 21, 20, 23 s | none | 795 MiB |
| 6 ms | 3,000 | 180 s | 280 | 16, 23, 21, 38, 24 s | none | 390 MiB |
| 3 ms | 3,000 | 200 s | 119 | 50, 52, 49, 44, 44 s | none | 305 MiB |

The rest were refused. In the last run the oldest request reached 45 s after 100 s, and then grew younger. In the first, p99 still rose a little. The scheduler lost its office once, at the end of the last run, which cost 7 s.
These runs show that admission follows what slow stores finish. They don't repeat the earlier one: the archives stayed under 350,000 outcomes, and the stores spent much of their share waiting for each other.

## Waits that fell behind never caught up

The guess about the cache was right, but the cache's size only set the trap. We ran the slow build with the tiny model at 8,400 a second for 100 s, and stopped a third of the client processes for 25 s. Those ran the new client.

| The gateway | Accepted, and unanswered 50 s after the load | p99 of the clients that were never stopped |
|---|---|---|
| As it was, with a cache of 80 MiB | **192,396**, of all the clients | over the deadline |
| The same with 640 MiB | 0 | 38 s |
| Fixed, with 80 MiB | 0 | 16 s |

In the first run, `POST /v1/receipts` was still answering 503 over 500 times a second when every request had its outcome and the gateways' cores were a quarter used.

- A search held its tenant's lock while it read segments from the stores. So one wait that was behind made all of that tenant's waits fall behind.
- Waits queued for that lock before they asked the cache. Thousands needed the same few dozen segments, but only one for each tenant could share a read, and they evicted each other's.
- A search that ran out of time answered 503, so the client began again at the same position, further behind.

Now the lock is held for one segment's search, and never during a read. All who wait for a segment share one read and one verification, made by whichever of their tenants is free first (`quota.Loads`).
So a longer queue makes each read answer more calls. A search that runs out of time says how far it got.

A larger cache has no room in the 2 GiB, and would only move the edge. A compact index of old segments would make passing over them free, but not reading the ones that decide something.
Asking the stores where each ID is would need a quorum, which reading results does not.

## Memory

We could not make a gateway pass 2 GiB. Its peak is the heap's limit of 1,600 MiB and about 340 for the seal, as long as what is live fits in that limit. The worst that we tried was the scheduler's gateway with 229,000 open requests
of 1,000 inputs, under a flood from the old client that filled the tenants' budget. It had 868 MiB live and 241 of stacks, and peaked at 1,935. `TestFloodOfEverything`, run for 20 s, peaked at 1,937.
The run that reached 2,383 had 335,000 open requests, which the bound no longer allows, besides the proofs of many batches of 17 slices and 200 provers' connections. We changed nothing for memory, and **did not measure those last two**.

## What a result costs a gateway

The profile is flat, and we found no simple saving. With the thin model a result costs about 0.55 core-ms, and a refusal before parsing about 0.1. HTTP/2 and TLS take about a third, and parsing the numbers a fifth.
With the tiny model, the parts that 23ac7a9 lacked show: 12% for signing the acceptance, and 4% for the transparency log's hashes. The scheduler's gateway also makes the seals. We did not profile 23ac7a9 beside it.

The Go client writes an `FP32` value with up to 17 digits where 9 would do. Shortening them might save a gateway a tenth with the thin model, which is under 1% of a result of the 60M model. We left it.

## The provers' overload, until it levelled off

This is the provers' half of K6. Two hundred real provers have still not been run again.

| | Offered | Results | Late or failed | p99, period by period |
|---|---|---|---|---|
| 200 simulated provers of one core, with stalls and a seal of 1 s (`TestOverloadOfTwoHundredProversLevelsOff`) | 10,000 a second for 270 s | about 1,000 a second | none | 48, 63 and 44 s |
| 16 real provers that share four cores with all the other nodes, the demo model, with stalls, from cold | 1,500 a second for 200 s | 1,280 a second | none | 23, 17, 12, 12 and 9 s |

The real cluster refused work only in its first 80 s, and then kept up. So it shows the start of an overload, and not a lasting one.
