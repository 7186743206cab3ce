# A result's way from the log to its caller

## The problem

At full size, 0.3.0 took 101 ms from a segment's commit to a median in-line caller, against a limit of 28. The slowest 1% took 1.7 s at the peak, and 29 s at 2.7 times the peak.
In that run the gateways were 75 to 85% busy. A gateway's profile showed why:

- **Every head woke every wait**, and each wait read the new segment to learn whether its request was there. It did so in the log's order, and in its tenant's one place. So an in-line wait stood behind each bulk segment.
- **Large segments were read again and again**, four to twelve times by our inference. Parsing took 4.5 µs an outcome, where once takes 0.35, and the log's tree of leaves 17 µs, where once takes 4.
- **An answer made more calls than it needed.** An inclusion file asked the stores for the segment's heading. Every 256th segment it also waited for a read and a write of the ledger, to keep a subtree's hash.
  The client then asked for the seal, and for a proof of consistency.

## What changed, and what each change gains

All figures are from three cores of a shared machine.

| Change | Measured by | Before | After |
|---|---|---|---|
| The stores announce each segment's heading, lane and keys. A table of watches wakes only the waits for those keys | `BenchmarkHead`: 100 results beside 100,000 open waits, with and without the announcement | 421 to 444 ms a head | 0.7 to 0.9 ms |
| The same, for reads | Counted in tests: the segments that a wait reads; a job's status reads | Every segment; one for each segment of the tenant | Its own; one for each segment of the job |
| The log learns its hashes from the announced headings, and stores a large subtree's in the background | Counted in tests: calls to the stores for a new inclusion file | One or more, and more still every 256th segment | None |
| A new in-line segment has reads of its own, bounded by bytes, and needs no verifier's token or tenant's lock | A test in which all those are held | Waits for them | Does not wait |
| One signature for a segment's checkpoint, and one cut of each receipt | `BenchmarkAnswers`, two runs in turn: core-µs for a wait's result, with its client's | 320, 303 | 219, 153 |
| The same, and one buffer for 32 lines | The same, for a job's line | 47, 48 | 36, 37 |
| On PostgreSQL, no hint is asked for while the log keeps growing | `BenchmarkRegions`, two runs in turn: median from acceptance to outcome | 491, 473 ms | 477, 442 |
| There, an announced in-line segment takes one call to the bucket, and not three | The same, with both changes | | 465, 461. That benchmark's bucket is near, so it shows no gain. Its p99 was 0.93 to 1.06 s throughout |

Bulk answers are now encoded on three quarters of the cores. An outcome is first found, which may wait, and then encoded, which can't. That gain was not timed.
`infer` no longer reads each row's status again before it waits. `POST /v1/receipts` can bring the seal and the log's new hashes, so that a result takes the client one round trip.

With 20 calls a second from the farthest region, and before the client used those fields, a median call took 60 ms from the commit to its verified seal, against 0.3.0's 69. That is one run of each, and it includes the stores' earlier announcing of a head.

### Waits that have fallen behind

The cache holds about five seconds of the log at 2.7 times the peak. We ran a gateway's reader in simulated time, with 700 tenants, each with a result in three of ten large segments, and a cache of 20 segments.
A segment comes every 0.3 s, and takes 10 ms to read and 35 to verify. The waits begin spread over the last 30 s. The table gives the reads of 400 segments, and the time until no result is 3 s late.

| | As timed above | With twice those times |
|---|---|---|
| Reads in the order of their coming | 6,607; 19 s | 29,055; 165 s |
| In the log's order, round and round | 4,192; 12 s | 24,704; 146 s |
| No read begins while a batch waits for a verifier | 1,663; 12 s | 5,631; 100 s |
| **Both, as now** | **673; 3.9 s** | **610; 6.5 s** |

Each does little alone, since reading outran verifying, and pushed out the segments that waited for it. With a minute's lag and twice the times, both together still took 97 s, against 201. So a gateway can still be pushed into this state, but it takes about twice the lag.

### At full size

These are one run each, on different hosts. The second had the lanes of the stores and the client too, so it does not show what each change gained. Its figures add the client's download and verifying, which the first's "answer" includes.

| From the commit to a verified in-line result: the median call; the slowest 1%, in ms | Before | After |
|---|---|---|
| The peak | 101; 1,711 | 48; 95 |
| 2.7 times the peak | 522; 29,427 | 105; 255 |

Building the trees of leaves fell from 8% of a gateway's profile to 1%, and all of `POST /v1/receipts` from 27% to 18%.

## Options that lost

- **Announcing only the tenants, or the lane.** Most tenants send both kinds of work, and a wait for many IDs does not know their lanes. Keys cost 4,000 hashes a second at the peak, and make the table of watches exact.
- **A list of the seals that a client has.** A hundred of its tenants' waits are open before the seal exists, so all would be sent it. The client names itself by a secret instead.
- **A proof of consistency in the answer.** The client's checkpoint has moved on by the time the answer comes. Leaf hashes serve for any size.
- **Sending small segments with their head.** From a store in the gateway's region, the read takes 2 ms. It would cost a round trip only where a region has no store.
- **Restoring and verifying a seal before its commit**, from the body that the stores have staged. That would hide 16 ms here. By the profile at full size it would hide about 5, and it needs another stream from the stores. It was not built.

**A segment's header first had its lane** (see `git log -S'Lane: h.Lane'`). The log is for ten years and for other people's programs, and 0.3.0's `audit --gateway` then reported a problem for each in-line segment: 6 in a sound log of 8.
The field is gone. A gateway now reads a segment in line if it has no line of a job and at most 1 MiB. `TestTheLastReleaseSubmitsToThisOneAndAuditsItFromOutside` fails with the field.

## What stands in the way

In the farthest region the gateway hears of a head 26 ms after one beside the leader does, which is the limit. It then takes 2 ms to read the segment, 9 to make its seal whole, and 7 to verify it. The client verifies for 7 more.

At 2.7 times the peak the gateways are still 65 to 80% busy, and hold up to 1,660 MiB of their 2 GiB. That is probably why the median answer doubles there. Most of that time goes to submissions, HTTP/2 and the kernel.
Of a result's way out, the largest parts are verifying seals, at 4% of the profile, and making them whole, at 3%.

By the parts above, 9,000 results a second from 35 segments take a gateway about 1.2 cores: 0.5 for the seals, 0.3 for jobs' lines, and the rest for 1,600 waits. That is a sum. The full size gave each gateway at most about 6,500.
