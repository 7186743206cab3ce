# Wrong clocks, stalled logs and slow disks

Independent reviews found three ways to lose accepted work with every node alive and `status` saying ready.

## A stalled log

A full pipe stopped the scheduler between proving a batch and storing it, while another goroutine went on renewing its seat.

Lines now go to a bounded backlog. We first meant to return at once in all cases, but Pebble and etcd exit as soon as they have logged a fatal error,
which would lose the one line that matters. So an error waits up to 200 ms to be written, and not at all if the reader has stalled already.

A log is only one way to stop. Renewing the seat from the tick would not have helped here, since the ticks went on. So each duty has a timer
that ends the term: ticking, storing outcomes and taking over.

## A wrong clock

A gateway 200 s slow had each of its requests failed on arrival.

| Option | Why, or why not |
|---|---|
| Age a request from when the scheduler hears of it | It needs no wall clock, but after an election every request looks new, and batching and admission would make it late. Not built |
| Let the stores stamp requests | It moves the trust to three other clocks. Not built |
| Compare clocks now and then | A jump between two comparisons still fails requests for good |
| **Carry the peers' readings forward by the monotonic clock, and compare at every use** | Built |
| **And count at most one deadline of age from before this scheduler** | Built. It covers all the clocks being set at once, and a long outage |

The cap made another change necessary. A scheduler with no provers used to resign every 30 s, and with the cap no request would then ever have failed.
It now resigns only if another gateway may hear provers that it can't.

The cap also broke the contract: after a failover, a request could fail as late as three deadlines. To believe any age under two deadlines
would let a jump of all the clocks fail requests early, which is worse. But a standby has a monotonic clock too, and knows for how long the
agreed time has kept pace with it. The cap is now that long, if that is more than a deadline.

## Slow disks

We added a delay to every fsync of all three stores, with `strace`, and offered 35 requests a second for 45 s. The client retries a 503.
These are single runs on a shared machine, with a deadline of 90 s.

| Delay | | Answers of 503 | Refused as busy | Late | p99 |
|---|---|---|---|---|---|
| 300 ms | Before | 6,260 of 7,861 | 0 | 0 | 62 s |
| | Two groups in flight | 0 | 0 | 0 | 53 s, and rising |
| | And batches paced | 0 | 0 | 0 | 34 s, and 11 s in the last fifth |
| 800 ms | Two groups in flight, and no busy yet | 980 of 2,842 | 0 | 1,039 of 1,601 | 116 s |
| | And busy, and batches paced | 575 of 2,772 | 574 of 1,601 | 0 | 62 s |

A gateway sent a group every 200 ms however many were unanswered, and sent each to two more stores after half a second. Now a group grows while two
others are in flight. One that can't be sent within 3 s has certainly not been recorded, so it may be answered busy.

We thought that was the whole fault. But with every request accepted, results came at 17 a second: the stores commit one batch at a time, and the scheduler
saw idle provers and kept making small ones. It now measures a commit, and closes batches no faster. It takes the median of three, and holds a batch for
a quarter of the deadline at most. Otherwise one outage, times forty models, would stop all the batches that could correct the measurement.

The checker then failed us at 300 ms, because it also switches versions every few seconds: 108 of 407 submissions had no definite answer. A call to the
stores took about 2 s, and one that met a switch made four in a row: accept, read the ID, read the catalog, accept. The read was needless, since the
stores say "switched" only of a new ID. And the catalog is now read in the background while submissions come, so two calls are enough.

That passed, but then failed one of three further seeds, with 37 of 295: two calls could still outlast the client's 6 s. Committing etcd's database less often,
allowing five groups in flight, and hedging later each failed too, and five groups were far worse. So a submission that is told "switched" after more than 2 s
is now answered busy. Six seeds then passed, at the price of refusing 10% to 47% of the requests while versions switch every few seconds.

What is left: at 800 ms a fifth of the answers are still 503. Busy needs a read, to be sure that the ID is new, and that read waits for the same disks.
