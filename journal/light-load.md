# Light load: the cost is waking up

These figures are from the stores as they were on etcd, which [one state machine](state-machine.md) has since replaced.

At 35 requests a second, over a third of a result's cost was the stores' and gateways'. [An earlier look](storage.md#a-light-load) blamed Raft's messages.

All figures are from real clusters of five stores, two gateways and two provers, with a small model of 1,000 inputs, on one virtual machine that other work
kept at a load of 25 to 100. Stores had `GOMAXPROCS=2` and gateways 4, unless said. Clusters that are compared ran at the same moment. The same cluster's cost
moved by a third from one minute to another, so compare within a table only. Costs are core-ms a second.

## What is sent

With no requests at all the stores cost 325, and at 35 a second 498. So two thirds of it is there whether or not anyone calls.

| Calls that the stores answer, a second | Idle | 35/s | Why |
|---|---|---|---|
| Each store's survey of the others | 20 | 20 | who answers, who votes, whose disk is full |
| The scheduler's seat | 6.6 | 6.6 | half are the holder's writes, and half the rival's reads through a quorum |
| The tokens | 4 | 4 | each gateway's read through a quorum |
| The log's head | 2 | 2.7 | a long poll, which ends in such a read |
| The open requests | 0.8 | 4.9 | the scheduler's long poll |
| Accept | 0 | 10.6 | one transaction for about three requests, and no read |

The catalog and health are not polled. By the code, etcd adds 40 heartbeats with their answers, 24 messages that keep links open, and 10 probes, half of them over a new
TLS connection; gateways ask for credits 10 times. An idle prover costs 1. The collector ran 0.1 to 0.3 times a second in all five stores together,
Pebble did not show, and seeing 32 cores instead of 2 added 2 or 3%.

Those few hundred messages woke the stores' threads **4,500 times a second**. In a profile by `perf`, 27% of their time was Go's monitor thread,
and 22% its scheduler putting threads to sleep. A message wakes the monitor, which then sleeps 20 µs at a time until all is quiet.

## Options

| At 35/s | Stores | Gateways | Threads woken a second |
|---|---|---|---|
| As it was | 348 | 139 | 8,400 |
| **The kernel may end a sleep 1 ms late** (timer slack) | 255 | 104 | 4,500 |
| Every poll below slowed or stopped | 233 | 128 | 6,400 |
| Both | 195 | 101 | 3,900 |
| Both, and `GOMAXPROCS=1` | 129 | 71 | 2,000 |

The slack changes no message and no limit, and is chosen. At 4 ms it saved a further tenth at 400/s, but it also delays the runtime's rescue of a processor
from a thread that is in `fsync`. One processor is cheaper still, and could be widened under load. But then an accept waits behind a proof's verification:
at 2/s the slowest of 73 took 88 and 239 ms, against 38 to 51. Not built.

Each poll's price, found by putting it back alone into an idle cluster that had none, and cost 91 and 27. One run, good to about 5:

| | Stores, gateways | |
|---|---|---|
| etcd's probes | 18, 0 | **Gone.** They feed only warnings that we drop. etcd has no switch for them, so the answer is dragged out for a minute |
| The tokens | 16, 7 | **Gone.** The reply to a bid for the seat carries their digest. A revocation now took 0.26 to 0.37 s, against 0.46 to 0.57 |
| The survey, every 1 s instead of 10 | 21, 4 | Kept. If only the leader asked, the others would learn later of a silent or full store |
| The seat renewed every 300 ms instead of 600 | 15, 5 | Kept. The same time to fail over would leave less room for a slow disk |
| The rival's reads of the seat | 7, 6 | Kept. Credits show that the scheduler lives, but not that it can reach the stores |
| The disk looked at every 100 ms instead of 1 s | 15, 0 | Kept. It gives up the ballast before etcd finds the disk full |
| Raft's tick at 100 ms instead of 200 | 13, 1 | Kept. Five timeouts to draw from, not ten, would split more votes |
| etcd's database committed every 0.5 s instead of 5 | 8, 0 | Kept. Under load each commit would be ten times as large |

The scheduler's gateway also stopped calling itself for credits over TLS. That was not timed alone.

## The result

It is in [earlier-performance.md](earlier-performance.md#at-light-load): 27 to 30% less at 35 a second. We had hoped for half, and the rest of the way costs some margin of safety at each step.

What it costs elsewhere. Under 8,000 a second the stores took 0.20 and 0.19 core-ms a result against 0.22, and the median accept was within 1 ms, but **p99 was 235 and 181 ms against 224 and 172**.
With a single processor at 3/s the median stayed at 7 ms, and **the second slowest of 102 took 52 ms against 25**. The longest gap in acceptance over ten kills of etcd's leader was 1.4 s
against 1.6, and over ten pauses 1.4 against 1.7.

The median accept at 35/s varies between clusters. In four further pairs it was 133, 118, 116 and 109 ms, against 103, 122, 116 and 98; the first of those ran for only 25 s.
A wake-up is dear on a virtual machine, so on bare metal there is probably less to gain. That was not measured.
