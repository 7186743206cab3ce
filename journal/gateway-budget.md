# A gateway's memory: one budget, and what net/http holds by itself

A gateway had five quotas that did not fit in its memory together, and a controller that watched the collector and ended waits
([memory.md](memory.md#the-gateway)). An independent review still took one to 4 GB with no token, and shut a tenant out with another's idle
connections. And under overload most refusals were 503, which leaves a client unsure whether its request was recorded.

All figures are peak resident memory over 12 s, in one run each, with four cores for each node on a shared machine. Meanwhile another
tenant made 40 calls, each on a new connection.

## One budget

Every connection, call and body is now charged in bytes to one budget, which is half reserved and half common as each quota was. Separate quotas had one
virtue: waits could not crowd out submissions. Three priorities keep that. Files need no quota of their own, since a connection's charge is
raised until the budget runs out before they do.

The price is fewer waits: by the arithmetic about 10,000 for a lone tenant and 20,000 in all, where the bound was 65,536. Beyond that a wait is
answered at once, and `POST /v1/receipts` holds 1,024 in one call.

A body is now charged by its announced length before it is read. We had charged it as it arrived, so that silent sockets cost nothing. But under overload
many bodies then run out of room half read, and a silent socket can take nothing that a tenant couldn't take by sending.

| 3,000 `PUT`s of 16,000 values in flight, with no prover | 429 | 503 | Gateway |
|---|---|---|---|
| Before | 7,493 | 216,140 | 673 MiB |
| After | 298,301 | 0 | 1,461 MiB |

The memory is higher because the budget admits more bodies, and the collector lets the heap grow fourfold while it is far from its limit.

## Streams that reach no handler

net/http answers a request with `te: x`, or with too many headers, by itself. A caller with a window of zero keeps each such stream open.

| Option | Why, or why not |
|---|---|
| A write timeout | It bounds how long a stream is held, and not how many are. Not built |
| Close strangers when memory is short | It is the controller again. Not built |
| Charge each connection for its 1,000 streams | About 16 MB each, by the review's figures. Not built |
| **Read the frames' headers, and hold back a fifth stream that no tenant pays for** | Built. TLS had to move below net/http. It also replaced the quota of unread refusals |

Between nodes, callers have certificates, so it was enough to count a prover's connections from the handshake, and to allow fewer streams.

## Two wrong guesses

We expected that to be all, and tried two more floods. Both passed 2 GiB.

- A head of 12 KB in 2,500 short lines took 280 KB once parsed, on each of 4,096 connections. A head may now have 100 lines.
- With 512 connections open, a heap profile showed the buffers of 16,000. Go 1.26 sets an HTTP/2 connection's idle timer again when it closes with a stream
  open, and the timer keeps the connection for two minutes. We turned that timeout off, and keep our own.

| Flood | At first | With the budget and the stream bound | In the end |
|---|---|---|---|
| 250 connections, 1,000 unread redirects each | 2,475 MiB | 264 | |
| A prover's certificate and `te: x`, at a store | 2,326 | 688 | 556 |
| The same at a gateway's own port | | 894 | 295 |
| 4,000 connections with `te: x` | | 1,341 | 253 |
| The same with unread bodies | | 2,361 | 766 |
| 6,000 heads of short lines | | 3,556 | 161 |
| The same, each behind a whole request | | | 1,372 |

The other tenant had 34 to 36 of its 40 calls answered within 2 s at first, and all 40 in the end.

What is left: in the last row, up to 4 KB of a head is read along with the request before it, and its lines go uncounted. So strangers can hold more than
their 256 MiB. We did not run a flood against a scheduler that held its 400,000 open requests. Nothing here bounds the cores that a flood burns.

## Seals and parsing

Three things were still outside the sum. A seal's arenas are outside the Go heap, so the collector's limit of 1,792 MiB did not see them, and two seals could be
made at once. A body of under 1 MiB was parsed uncharged, by every tenant at once. And binary tensors were rewritten as JSON to be parsed.

Now there is one seal at a time, as the planner already supposed, and the heap's limit is 1,600 MiB. The tenants have 512 MiB and strangers 160. Parsing is charged, binary values are
decoded directly, and at most 1 KiB of the next head is read along with a request.

`TestFloodOfEverything` runs two floods of strangers, 5,000 waits, large requests and bodies of 8 MiB at once, against a gateway of 4 cores that is also the scheduler. Single runs, on a busy machine:

| | Peak MiB | |
|---|---|---|
| Before | 2,319 | 26,451 requests of 16,000 values were accepted |
| A heap of 1,664 MiB, and one queue for all parsing | 2,003 | Only 1,019 were: five tenants' largest bodies held up everyone's |
| A heap of 1,600 MiB; a tenant queues only if it has no room of its own | 1,938 | 3,716 were, at a load average of 250 |
| The same, after 38,410 such requests had filled the cluster | 1,936 | The store peaked at 1,274 |

The polite tenant, on one connection, was never refused. Many of the flooding tenants' calls got no answer, probably because their new connections were closed as the oldest strangers'.

## Images, and large models

The same flood with ResNet-50, whose requests have 150,528 values, peaked at 1,936 MiB at the gateway and 1,483 at the store. The cluster was busy after 2,418 of them,
and the polite tenant was never refused. Every bound is in bytes, so nothing had to change.

The scheduler held the whole file of each version that a prover was loading. Provers join under overload, which is when it has no memory to spare.

| Option | Why, or why not |
|---|---|
| Ranged reads in the `Store` interface | Both stores would need them, and an object in S3 has one checksum, at its end. Not built |
| A part for each MiB, which is what a prover asks for | The built-in stores keep a list of all parts, and write it whole. Not built |
| **A part for each 4 MiB, a list of their hashes, and a cache of 64 MiB** | Built. It needs nothing new of the stores, and the 60M model fits in the cache |

| The gateway's peak, with GPT-2's 325 MB, in one run each | Before | After |
|---|---|---|
| Restarted, and passing it to three provers | 1,365 MiB | 475 |
| Publishing it, with no other work | 1,936 | 1,936 |

**An import is still outside the sum.** A gateway imports an upload to check that it is the manifest's model, and the scheduler imports a model to referee a
forward pass. With the collector run eagerly, GPT-2's import peaks at 1,148 MiB and BERT's at 774, or 3.7 times the file. An import can't be streamed. We could
leave the check to the trial, but a prover that already holds the version doesn't read the file again, so a wrong file could be published for good. The manifest
can't name the file's hash either, since the commitment covers the manifest and must not depend on how the model is spelled. So the check stays. By that
ratio a file of over about 450 MB takes even an idle gateway past its heap's limit, though the API took 1 GiB.

So a gateway now refuses an upload of over a quarter of its heap's limit, before reading it, and names the `GOMEMLIMIT` that would do. That is 400 MiB by default.

| Option | Why not |
|---|---|
| Charge the import to the tenants' budget | The admin could have at most about 256 MiB of it, which is a file of 70 MB. GPT-2 and BERT could not be published |
| Compare it with the heap that is free at the moment | The answer would depend on when the collector last ran, and load may rise during the import |
| Import in a child process | It would count against the same container's memory |
| **A fixed fraction of the heap's limit** | Built. The same file always gets the same answer. A large import beside a full load can still pass 2 GiB |

## Adding it up again

Seals and imports then left for the sealers, and other bounds were raised one by one. Those in package `limit` came to 1,316 MiB, and jobs' uploads and gRPC were charged to the tenants' part. Reading found four things outside the sum.
Small tests show the first three. I took no gateway past 2 GiB with any of them.

| Outside the sum | At most | Now |
|---|---|---|
| The windows and unpaid streams of 4,096 cheap connections | 1.3 GiB | They borrow from a pool of 128 MiB, and are not read while it is empty |
| A segment for each call that queued for a verifier | All that can be read in 8 s | The call lets it go, and finds it again in its turn |
| A run's statuses, which a stream made before it was charged | 4 MiB a call | It is charged first |
| A piece for each tenant that asked for an open line | Over 2 MiB a tenant | Four are read at once |

Charging a cheap connection's backlog to its tenant would need no pool. But the calls that wait for room would then hold the room that they wait for. I first had each old segment verified as it was read, and that changed nothing: finding the request's status had read it already.

The sum is now 1,444 of the heap's 1,600 MiB, and the compiler checks it. The rest must hold up to twelve segments that are being read, verified or disclosed. Those are bounded by their number alone, so segments near the stores' limit of 256 MiB would not fit.

`TestFloodOfEverything` peaked at 1,635 MiB before these changes, and 1,633 after. With them, 2,000 tenants who sent 4,000 calls a second took a gateway to 1,001.
