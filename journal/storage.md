# Storage: what goes where, and what it costs

All figures are from the benchmarks in `internal/store/node` and `archive`: five store processes on one 32-core virtual
machine with one disk, which other work kept at a load of 25 to 100. They use stand-in payloads of the real size, and no
proofs.

**Gateways don't talk to etcd.** Our first plan had them run the transactions and then ask an archive. With the store
doing both, Accept is one round trip instead of two, etcd needs no client port, and a store that has not caught up simply
doesn't answer. The election is a compare-and-swap with counted readings instead of a lease, so that an outage of the stores
deposes nobody.

**Segments are files, and Pebble is only their index.** Our first plan had them in Pebble. But one bad block stops
Pebble's compactions and can't be mended in place, and a store must never discard its archive. A file can be replaced by
itself, and an index can be thrown away. Neither way was timed against the other.

**Messages are CBOR over HTTP/2**, not protobuf: no generated code, and a decoder that is built for hostile input.

**CPU is per transaction.** A profile at 400 requests/s showed mostly system calls, wake-ups and Raft's messages. Two
cores instead of 32 changed little (3.3 against 3.7 ms). So the client sends requests in groups:

| Two gateways, 400 requests/s at random | Core-ms a result, all five stores |
|---|---|
| A group every 20 ms | 4.3 |
| A group goes after a lull of 15 ms, or at 80 ms | 2.6 |
| After a lull of 15 to 30 ms, or at 200 ms (chosen) | 1.9 |

A fixed 200 ms would be as cheap, but would hold a client that sends one request at a time to five a second. Waiting for a
lull serves both. The last row also has a shorter Raft log in memory and cheaper lookups. In it the stores sent 10.5 KB a
result among themselves and to gateways, etcd's file was 64 MiB after three minutes as after less than two, and no store held more than 263 MiB.

**The archive's size doesn't show.** With a million results, the medians of Accept and Read were 21.0 and 18.9 ms, against
21.6 and 19.5 with none. Most of that is the wait for a lull. Ten million were tried on the archive alone, whose lookup is
the only step that depends on its size:

| Results archived | A miss with Pebble's `Get` | With the last level's filter (chosen) | A hit |
|---|---|---|---|
| 1 | 6 µs | 4 µs | 7 µs |
| 1,000,000 | 43 µs | 17 µs | 49 µs |
| 10,000,000 | 77 µs | 36 µs | 66 µs |

We had assumed that `Get` used the filters. Reading ten million results through for damage takes 10 s.

**An empty store's return to redundancy**, with a million results and light traffic:

| Batches of | Archive, bytes a result | Seconds |
|---|---|---|
| 4,096 | 389 | 6.9 and 7.8 |
| 128 | 1,446 | 60, with the machine at a load of about 100 |

The root proof is 135 KiB whatever the batch, so 1 KiB a result needs batches of about 200 or more. While those million
were accepted, at ten or more times the peak rate, a store held up to 1,298 MiB, and 1,015 MiB once the Raft log in memory was
cut to 500 entries and the heap given a limit. Afterwards etcd's file was back to 0.8 MiB.

**The longest gap in acceptance** over ten losses of etcd's leader, in two runs: 1.6 and 1.5 s when it was killed, 2.1 and
1.6 s when it was paused, and 0.08 and 0.14 s after SIGTERM.
