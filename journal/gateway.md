# The gateway: a thousand waits, one read, and nothing taken on trust

This page was written when the stores ran on etcd, which has since been [replaced](state-machine.md). The bounds on memory were [replaced too](gateway-budget.md).

At 400 requests a second and a deadline of 90 s, up to 36,000 requests are open at once, and their owners all want to be
told. The provers need about 25 ms of a core for a result, so a few milliseconds spent here show in the total.

All figures are from one shared 32-core EPYC with AVX-512, at load averages of 30 to 140. Times of a core are good to about a third.

## Waiting

| Option | Why, or why not |
|---|---|
| Each wait polls the stores | 36,000 linearizable reads a second at one poll a second (an estimate). Not built |
| A watch in etcd for each wait | Gateways don't speak to etcd, and outcomes aren't kept there |
| **One read, then one follower of the log wakes everyone** | Built. A call joins before it reads, so no outcome falls between the two |
| The same, skipping the read for a request just accepted here | Not built: the stores group reads, and the profile puts all of them at under 0.2 ms a result |

The first version had a hole. A follower that hears nothing can't tell an idle log from a partition, so a gateway cut
off from the stores kept its waits for their full two minutes while the other gateway had the results. Now silence for
3 s makes it ask a majority, and if that fails the waits end in 503, which sends clients elsewhere.

Waits over HTTP/1.1 take a socket each, and the test machine allowed 20,000. So gateways also speak HTTP/2 without TLS on
loopback, and the client uses it. With some 17,000 waits open between two gateways, the larger peak was 473 MiB.

### Hundreds of thousands of waits

Two hundred provers keep 400,000 requests open. A wait costs a gateway about 25 KB, in a stream, a goroutine and its stack, and Go's
HTTP/2 server passes over every open stream of a connection for each frame that it writes.

| Option | Why, or why not |
|---|---|
| More gateways | Seven for the memory alone, and the stores still read once for each request |
| A feed of all of a tenant's outcomes | Each of a tenant's clients would get all the others' receipts |
| Many IDs in a call, each read from the stores | Saves the memory and not the reads |
| **Many IDs, and a place in the log after which their outcomes must come** | Built. The gateway searches segments that it reads anyway, by an index of 8 bytes an outcome |

The 202 gives the place. It is only a hint: the call never says that a request is unknown, and a client that hears nothing asks for each alone.
The call holds no state, so any gateway can go on with it. Submissions stay one to a call, as insurers send them.

Clients that wait one by one are still served. The scheduler's gateway, which once rose to 2.3 GiB under overload, was then allowed one wait fewer for every ten
open requests. With 6,000 a second offered for 80 s, each waiting alone, up to 63,000 waits at a gateway and 178,000 requests open, both gateways
stayed between 1,714 and 1,809 MiB once full. That run was cut short, on a crowded machine, and shows nothing but memory. The rule was [not enough, and was replaced](memory.md#the-gateway).

## Accepting

A duplicate must be recognised before a request is validated or refused, which suggests a read before every write. But
the stores' `Accept` checks the ID and the version itself. So the gateway goes ahead on its cached catalog, and only when
it is about to refuse does it read the ID and the catalog afresh. An accepted request costs one call, and a refusal two.

Conflicts are told by a digest of the request as submitted. `FP32` values go in as float32: a claim sent as JSON `0.1`
and again as a binary tensor is one claim.

**A bug of ours, against the fourth promise.** The stores made a switch idempotent by an ID that the gateway drew. A
client that timed out on a frozen gateway and succeeded on another had then sent two different switches, and the first
could land after a later rollback. The client now draws the ID. We found it by reading, and so, separately, did the
independent check.

## Receipts

A receipt's root proof is over 100 KB and the same for up to 16,384 requests. The format puts it last, so a gateway can
send a receipt without it and name it by hash. A client then receives 3.4 KB a result, everything included.

A gateway verifies a root proof again before it releases anything of its batch, though the scheduler already has. That is
once a batch, and means that the first promise rests on no store or disk.

## Where the time goes

400 requests a second of 1,000 floats each (19.8 KB of JSON), both gateways together, the scheduler included:

| | ms a result |
|---|---|
| All of it | 2.3 by the profile, 2.6 by the kernel |
| HTTP/2's own goroutines | 0.58 |
| Parsing the JSON | 0.46 |
| Collecting garbage | 0.31 |
| Quantizing, committing, admitting | 0.15 |
| Making and sending the receipt | 0.08 |

We expected the hashing to matter, and it doesn't: the input commitment is 0.05 ms. Binary tensors in `PUT` would save
most of the parsing, which is 2% of a result's cost. We left it: insurers send JSON, and a benchmark that didn't would
flatter us.

Later the provers came to need 14 ms, and this mattered. Package `json` went over each number twice before we did, so the arrays are now
lifted out in one pass and it reads the rest; a fuzz test holds the two ways equal. With that and the shared waits, at 2,000 a second on one machine, one run each:

| | Before | After |
|---|---|---|
| Core-ms a result, both gateways | 2.34 | 1.78 |
| of which parsing | 0.48 | 0.26 |
| Peak MiB | 953 | 324 |

Some of that memory was then spent on collecting less often. On separate machines, at 11,000 a second, four gateways took 0.8 to 1.0 ms a result, the scheduler included.
About half of a submission is now HTTP/2's goroutines and system calls. Many claims in one call would save that, but only for a tenant that sends hundreds a second.

## Bounds

A global limit lets one tenant take everything, and a fixed one for each wastes an idle gateway. Each resource is
therefore half reserved in equal parts and half common.

- Bodies are charged as they arrive. Charging the announced length would let a few dozen silent sockets use a tenant's share.
- A listener that stops accepting when full hands the service to whoever opens sockets fastest. Ours evicts. Opening 19,000
  sockets that never finished their headers lost none of 3,834 requests sent meanwhile, but took a gateway to 683 MiB, so
  connections that have never shown a token now have their own bound of 4,096. The same attack then took 240 MiB.
- One HTTP/2 connection can open a thousand calls and read none of the refusals. Those are counted too.
- Closing the connection after a 413 shows up as a broken pipe in clients that send everything before they read. The gateway
  answers, and then discards the rest.

`tritonclient` writes `Inference-Header-Content-Length` into its caller's dictionary of headers, where it stays for the
next call. Our first test with it failed on that, as a user's would have. The header is now ignored if it is wrong and the
whole body is JSON.

## A withheld result in a wait for many

One batch that did not verify made the whole call a 503, and the caller could not tell which ID to leave out. The Go client would give up on all
of them after a minute. Passing over the batch in silence would lose its results for a caller whom another gateway could serve. So the answer names
them, gives what else it can, and keeps its place before them. A client that ignores the names still gets the others that lie within 256 places, and a 503 once it asks for none but the withheld.
