# Storage: what goes where, and what it costs

The parts of this page about etcd describe a design that has since been [replaced](state-machine.md).

All figures are from the benchmarks in `internal/storage/store/node` and `archive`: five store processes on one 32-core virtual
machine with one disk, which other work kept at a load of 25 to 100. They use stand-in payloads of the real size, and no
proofs.

## The first design

Its figures are from when each request was a key of etcd's. [Bundles](#bundles) replaced that.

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

## Bundles

**The problem.** Two hundred provers want up to 15,000 requests a second, over half a million of them open. `BenchmarkLoad` at 8,000 a second
found the stores full with 154,000 open: 774 MiB of etcd, 1,524 MiB resident, 0.85 core-ms a result. Each request was a nested
transaction with three comparisons, then a delete, and then up to 20 s of history, on every member. And by reading: the
scheduler's feed was capped at 4 MiB every 200 ms, and its first listing began again whenever a compaction overtook it.

**Options.** All put a group of requests in one key, which leaves the check for duplicates to us.

1. *Check in memory, and append only if no other group has come since.* Gateways use different stores, so they would spoil each
   other's swaps, or all go through the leader. Not built.
2. *Inputs in files on a majority, as segments are, and only the headers in etcd.* That takes the inputs out of memory, but costs a second
   round of fsyncs for each accept, and needs its own repair. Not built. It is the way past 800,000 open requests.
3. *Append blindly, and let the first record win.* Chosen. There is no conflict and no retry. We expected to keep the mark that
   stopped a pruned ID from being accepted again, but an outcome hides later records, so the mark went. So did all need of etcd's history.

| Five stores, `GOMAXPROCS=4` | Open | Core-ms a result | Accept p99 | etcd, resident MiB |
|---|---|---|---|---|
| 8,000/s, a key for each request | 154,000, and full | 0.85 | 510 ms | 774, 1,524 |
| 8,000/s, bundles | 163,000 | 0.36 | 201 ms | 336, 1,039 |
| 15,000/s, compacting as soon as much is pruned | 680,000 | 0.78 | 1,123 ms | 932, 1,852 |
| 15,000/s, the open set with no pointers (chosen) | 685,000 | 0.33 | 219 ms | 916, 1,757 |

These ran at different times, on a machine at a load of 7 to 25. A wrong guess: that a map of pointers would cost the garbage collector 5% of a
core. Near the heap's limit it was half of all the CPU.

Memory is what binds, not CPU: etcd hashes every value that it keeps at each compaction, so its whole file stays resident. Offered more than
1 GiB holds, the stores refused the rest, at 822,000 open and 1,933 MiB. We did not look for the highest rate. Filling an archive with
requests of 8 codes ran at 33,000 and 40,000 a second.

A listing was still one page after another, and took 11.5 s for 827,000 requests while 15,000 a second came in: see [below](#a-new-schedulers-listing).

## A light load

At 35 requests a second nearly every request was its own transaction, since the lull of 15 ms ended first. Now the lull grows with the gaps that
a group has lately waited out. Callers who wait for each other's answers come together, so for them it stays short. Both sides at the same moment:

| Core-ms a result | Before | With bundles and this |
|---|---|---|
| 35/s, 32 cores visible | 21.6 | 12.6; 11.3 with `GOMAXPROCS=2`, and 9.6 with 1 |
| 400/s, `GOMAXPROCS=2`, two runs | 1.71, 1.80 | 1.15, 1.23 |

The price is the median accept at 35/s: 123 ms instead of 21. What is left is 0.3 to 0.4 of a core for the five, in Raft's messages and wake-ups.
We tried each suspect, nine clusters side by side, and kept none. The noise is about 3%:

| Change | Core-ms a second |
|---|---|
| None | 333 |
| Raft's tick at 200 ms | 325 |
| The disk looked at every second | 324 |
| etcd's probes held open, to save their TLS handshakes (12% of a profile) | 321 |
| The stores survey each other every 4 s | 327 |
| etcd's database committed every 2 s | 333 |
| The scheduler's seat renewed every 500 ms | 342 |
| Those last four together | 288 |
| Groups wait up to 400 ms, which every client would feel | 285 |

[A later look](light-load.md) found the wake-ups' cause, and kept the change to the probes.

## Ten million results

"The archive's size doesn't show", above, was measured through the client's wait for a lull, which hid it. `BenchmarkArchive` fills whole stores, and
calls them directly, in turn with stores that hold one batch. A lone call differed by 0.3 ms at most, but groups did:

| Median ms for 256 requests | One batch, ten million | The same, with a filter in memory |
|---|---|---|
| Accept | 14.8, 19.4 | 13.2, 13.5 |
| Read what is absent | 4.8, 8.8 | 4.2, 4.4 |
| Read any result | 5.3, 16.6 | 5.4, 16.2 |

Pebble has filters, but a miss still searched its memtables and opened a table on every level. One Bloom filter of 32 MiB now stands before
all that. By calculation it passes one new ID in ten at fifty million results, and fades from there to the first column. The other figures are
in [earlier-performance.md](earlier-performance.md#the-stores).

### Shortcuts

**The problem.** That left a hit at 30 µs, against 3 in a small archive. We had blamed the reading of its block. A profile gave the system call 14%
and decompression 2%. The rest was spread thinly, by its look over misses of the processor's cache: the memtable's skip list 12%, opening a table on
each level 13%, the block cache's own books 15%, CBOR 7%, index blocks and filters. We saw no setting of Pebble's that would remove most of that, and tried none.

**Options.** A hash table on disk would serve any size, but dirties a page for each result, on the disk that etcd syncs to. Not built. A table of whole outcomes
in memory would take over a gigabyte. Chosen: four bytes a result that lead to its place in the segment's own file, and a CRC-32C for every eight outcomes, which
is what Pebble has for a block. It is only a cache, so it needs no recovery, and no argument for completeness changes.

| µs for each of 256 keys, on one core of a busy machine | One batch | Ten million |
|---|---|---|
| Pebble | 2.6 | 22 to 30 |
| Shortcuts, opening each file | | 14 to 16 |
| With files kept open | 5.3 | 8 to 10 |
| Passing over outcomes by hand, not through the library (chosen) | 3.8 | 6.2 to 7.5 |

A group is now also spread over the cores, 64 keys at a time, and a read of outcomes skips its round among the stores, which was 1.2 of its 2.1 ms.

| Median ms: one batch, ten million | Before | After |
|---|---|---|
| Read any result | 2.1, 2.5 | 0.83, 0.92 |
| 40 of them | | 1.3, 1.8 |
| 256 of them | 5.4, 16.2 | 2.4, 3.0 |
| 256 recent ones | 5.3, 9.7 | 2.5, 2.5 |

The p99 for 40 was 32 ms against 2.5. Those calls were the first to open most of the files, but we did not confirm that as the cause.

**The price.** 96 MiB of heap, and up to 4,096 open files, or a sixteenth of the limit. At ten million a store held 885 MiB instead of 707. When the stores are
full the heap's limit binds, and the peak was 1,893 MiB against 1,926 without. The first reading after a start takes 17 s instead of about 10. Beyond the latest ten to sixteen
million results the index answers as before, and sooner if batches have fewer than eight.

### An old result, through a gateway

The store's lookup is a small part of that. `BenchmarkOldResult`, both sides at the same moment, for a batch of 8,192:

| | Before | After |
|---|---|---|
| The result: ms, core-ms | 47, 58 | 36, 37 |
| Its receipt, straight after: ms | 18 | 0.6 |

The leaves were hashed one by one, 18 core-ms, and are now hashed side by side. The segment's outcomes were parsed though only its payload was wanted,
and it then pushed new segments out of the cache. The receipt waited 15 ms for a group of reads, to learn a status that the gateway had just verified, and that
it now remembers. Left: verifying the root proof, 7 core-ms; the rows' headers; and reading, hashing and sending the whole segment, of which the payload is
under half. A batch of 256 costs 13 core-ms as before.

## A new scheduler's listing

Each page was parsed by a store, encoded again, sent and parsed again, before the next was asked for. Now eight stretches are on their way at once, from
all the stores, and a bundle that is wholly open is sent as etcd holds it. The sort moves each request once. With 680,000 open and 15,000 a second
coming in, on four cores that the load shared, it took 14.8 s before and 2.9 s after, in one run each. An answer is about 1 MiB, so little is held besides the listing itself.

The scheduler then takes 1.3 to 1.6 s to enter so many in its maps. A standby that followed the stores would save both, for a second copy in memory. Not built.

## Notes

The scheduler saved its task times as a part of the model, so each saving left a file in every archive. Deleting chunks that no part names would
race with a publication that has stored its chunks and not yet named them. The times can be measured again, so they are now a plain key of etcd's.
