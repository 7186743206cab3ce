# One way to wait, and one cache of segments

A gateway had two ways to wait. For one request, a call joined a table of waiters, and the follower read each segment and woke those that it decided. For many, a call
was woken by every segment and searched it. Four caches held the same log: segments, their indexes, verified batches, and the latest released statuses.

## Waiting

A wait for one request now takes the log's cursor, reads the status, and waits for many with one ID. The follower only says that the head has moved. The table of
waiters went, and so did the follower's own reads and its rule for falling behind.

The price is that every wait is woken by every segment. With 20,000 waits that took 7 to 9 µs each, on a busy machine. At 400 requests a second, a latency of 5 s and a segment
a second, that comes to 0.04 ms a result, and only for clients that wait one by one. It grows with the latency and with the number of models.
The other way to have one mechanism is to put every ID of every call in the table. We did not build it: the follower would then work for all tenants on one core, with no turns.

## Caching

One cache holds a segment, a map from its requests to their outcomes, and its batch once that has been verified. The hashed index went. We had meant to verify a segment as it is loaded, but
a search passes over up to 256 that hold nothing of the caller's, and each would cost a verification. An index used to outlast its segment, so a search of an old stretch of the log now reads it from the stores
again, and can push out newer segments. That [made results late](overloaded-gateways.md#waits-that-fell-behind-never-caught-up) until such waits shared their reads. The newest segments [now stay](bugs/fixed/K33-old-segments-pushed-out-the-new.md).

**The latest statuses stay**, in a fixed 4 MiB. They are found by request, and the cache by segment. With them a result that was released lately is served again with no
read, even while the stores are down. Without them each submission would have to look through every cached segment to do the same.

The gateway lost 101 lines. `bench --model demo --rate 400 --duration 40s`, with three provers of two cores, ran before and after side by side on a busy machine. The seals are most
of a gateway's time there, so the figure follows the number of batches.

| Core-ms a result, both gateways | Before | After |
|---|---|---|
| At a load average of about 80 | 3.44 | 3.22 |
| The same, for the gateway that is not the scheduler | 0.28 | 0.27 |
| At about 120 | 2.32 | 2.59 |
| At about 250, with some requests refused | 2.31 | 2.09 |

## Fewer streams on a connection

For each frame that it writes, net/http passes over a connection's open streams, of which we allow 1,000. In the last row's runs that took 0.08 and 0.09 ms a result, or 3 to 4% of the
gateways' time, and in the first row's 0.01 ms. With 250 streams it took 0.06 ms, and the gateways cost 2.78 ms a result in all. Four times as many connections would also be charged to the
tenant, at 512 KiB each. We left the limit as it was.
