# The links between nodes, and a request's way in

## The problem

At full size, 0.3.0 took 115 ms to record a median in-line call at the peak, and 184 at 2.7 times the peak. The limit is 57. Nothing between a gateway's socket and the scheduler knew that a request was in line.

This is the way from a PUT to the scheduler, for a gateway that is 50 ms from the stores' leader, whose majority is 30 ms away, under a target of 1 s. The waits are counted from the code.

| Wait | 0.3.0 | Now | Does safety need it? |
|---|---|---|---|
| The tenant's turn, parser, PUTs and memory | Behind its standard calls and jobs | Live calls first | No |
| A core | Behind a goroutine for each core, for each job being read | Jobs have three quarters of the cores | No |
| `infer` with an ID looks it up | Two reads in turn, each of 80 ms and a group's wait | None | No: the stores check the same keys as they record |
| `infer` of several rows | Three such rounds, and one more for every 32 rows | Two | They decide how the call is divided |
| A tenant with a rate | A round trip to the gateway that counts, or two with a live rate too | The same | Yes, for an exact rate |
| The group is open | Up to 25 ms | The same | No, but see below |
| An earlier group's answer | Up to 40 ms, since two could be in flight. Longer behind standard requests | None | No |
| The connection to the store | Behind pieces | Its own | No |
| To the leader, and to a majority and back | 55 ms | The same | Yes |
| The scheduler's pause between pages | Up to 6 ms, or 50 after a quiet second | Up to 4 | No |
| The store's archive, if the last news was a segment | Until it had that segment | None | No |

## What each change gained

All runs were on three crowded cores, with `bench --round-trips 30ms,50ms,70ms --clients-in 3`, and both leaders in the first region.

| Change | Before | After |
|---|---|---|
| Groups and the scheduler's feed alone, with groups of 17 ms (3cba5edb). The step "record" at 150 a second, one run each | 110 ms | 84 |
| The same step at 100 a second, with groups of 25 ms and the other parts' changes too. Three runs each, in turn | 97, 94, 93 ms | 80, 84, 89 |
| The stores' core-ms a result in those runs | 6.5, 6.3, 6.1 | 6.1, 6.6, 6.7 |
| The step at full size, with all the lanes' changes, on slower hosts that held back both leaders. A median call at the peak, and at 2.7 times. One run each | 115; 184 ms | 104; 130 |
| Reads before a one-row `infer` is recorded. Counted by a test, and not timed | 2 | 0 |

The second connection, the order within a tenant, the bound on jobs' cores and the shedding at a starved gateway each have a test of their order, and **were not timed by themselves**. They matter only beside bulk work, which three cores can't carry.

## Decisions

**How long a group stays open.** One group costs six stores 4.2 core-ms in all, whatever its size, with 45 writes and 58 reads of the kernel. So a group of 5 ms would cost a small cluster more than its proofs do.
A sixtieth of the target was tried first. At 2.7 times the peak that would be about 250 groups a second, against 90, for a leader that was already 75% busy. It is a fortieth. Under a target of 0.5 s that is 12.5 ms, where 0.3.0 had 8.8.
Each request now brings its own bound, so `store.Hurry` is gone, and a standard request no longer rides on an urgent one's timers. PostgreSQL holds no call until it has news, so its polls still remember an urgent request. It also does one transaction at a time, so it still gets two groups at once.

**The class before the body.** A lone submission is live unless it says otherwise, so that is what a gateway assumes of plain HTTP and `infer`. A glance at the body corrects it before the parser.
The header is the caller's word. So it is not put into the context as a lane, where it would pass other tenants: turns are charged to the same account, and the parser is the tenant's own. It does open more of the common memory, but no tenant's reserve.
A prover's word on the lane is likewise dropped before a handler sees it.

**A starved gateway** keeps an eighth of its usual room for work that is not live, and does not refuse all of it. Every gateway may be starved at once.

## What lost

- **Dropping Raft's repeated acknowledgements.** A follower also acknowledges the empty append that tells it of a commit. Without those, a group took 41 writes and 50 reads. But it cost 3.6 to 4.8 core-ms, against 4.0 to 4.5, in four runs each. It was not committed.
- **Choosing TCP's congestion control for the in-line connection.** BBR spreads a burst over a part of the round trip, and a loss-based control forgets its window after a pause. But a loss-based control collapses on a link that loses packets, and only the operator knows the link. So the guide gives the choice.

  | One way, in ms, at an MTU of 1,500. One run of 24 s each | The link alone | BBR: median; p99 | Reno |
  |---|---|---|---|
  | 100 KiB, ten times a second | 15 | 28; 39 | 16; 19 |
  | 100 KiB every 0.4 s, with Linux's slow start after idle | 15 | 30; 33 | 46; 50 |
  | 8 KiB every 12 ms | 25 | 27; 31 | 26; 29 |
  | The same, but one message in 30 has 200 KiB | 25 | 26; 89 | 26; 29 |

  HTTP/2's windows, of 2 MiB a call and 4 a connection, are far above any in-line message, and were left alone.
- **Making a PUT cheaper.** In a profile at full size, a PUT's handler took about 260 µs, and a job's line 90. So 2,900 and 6,000 of those a second take 1.3 of a gateway's 8 threads. The largest parts of a PUT are the JSON, the codes and the acceptance's signature.
  What could go is growing stacks, 1.4% of the gateway's time, the vote on the clock, 0.8%, and a second pass over the JSON, 0.7%. None was worth a mechanism.

## What stands in the way

Of the 84 ms, 55 are the links, and about 14 the open group. The rest is two writes to disk, and crowded cores.

The scheduler could hear of a request before it is committed, which would save 30 ms. But a proposal may be lost or refused, and one unknown request has the stores refuse its whole stack. That was not tried.

In that run at full size the slowest 1% at the peak took 896 ms, in its first 20 s, though the leader answered every group within 256. So they waited between the commit and the scheduler. The cause was not traced here.
A starved leader cost in-line calls 7 s there. With the stores alone, and 2,400 calls a second, it cost 1 to 2.7 s in five runs, and none was refused. So the rest is probably not on this way.

Both lanes share Raft's one log, and so its stream. A bulk batch's record is a burst of some hundred KiB there.
