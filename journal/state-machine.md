# One state machine, in place of etcd's server

**The problem.** The stores used etcd as a bare log, and ran a second state machine on top of it. [storage.md](storage.md) tells how that came about:
a key for each request was too dear, so requests went into bundles; etcd could then see no duplicates, so each store replayed a view; and that needed
pruning, thinning, compaction and stretches. The watch once stranded accepted requests. To survive old disks we wrote etcd's files from outside, and to
notice flipped bits we had to put a guard under its database and hook its logger. An independent review counted 14 of etcd's server packages among our imports.

**Options.**

1. *Keep etcd behind the new interface.* The fall-back, if the other could not pass the checker.
2. *`go.etcd.io/raft` by its public API, with one deterministic `Apply` over Pebble.* Chosen. We own the loop, the log and the transport, and
   nothing else is left to watch over. The last commit with etcd is the parent of "store: one state machine over Pebble".

**Choices within that.**

- *The log lies in the state's database.* Pebble's writes reach the disk in order, so the state is never ahead of the log, applying needs no fsync, and
  one rename replaces both.
- *Raft's storage writes are asynchronous.* With etcd and 300 ms fsyncs, the checker saw 28 to 41% of submissions go unanswered for 6 s, because reads
  waited behind writes. Now a read needs no disk, and that run passes. The price is that a leader whose disk has hung goes on sending heartbeats. A test showed that it
  then leads for good, so it hands over after 5 s.
- *Raft's snapshots carry no data.* A follower that lags fetches a copy as a joining store does, and starts again. Our first idea was to let it simply
  join, but that needs a quorum without it, and a lagging follower may be the second of two. So it keeps its vote, and needs no barrier.
- *The state keeps the IDs of the last 32 segments.* Refusing every proposer whose archive is behind the head would need no window, but with slow disks
  each commit would refuse the groups in flight. Not built.
- *A sum of hashes, not a hash chain.* Either lets stores compare states. Only the sum also lets a copy be checked by itself.
- *The watermark.* Pebble takes a damaged end of its write-ahead log for the end. We can't call that damage, since a power cut tears the same place on every store at
  once. A file with the last applied index, written in place with no fsync, tells the two apart. With fsync left out as a planted bug, the stores noticed their
  short logs and waited, so that bug now has to disable the watermark too.

**A wrong guess:** that Pebble's cache and its memtables were separate. The memtables are taken out of the cache, so at first there was none, and a
fifth of a store's time went on reading the same filters again. After that, a request's entry held its header, and a commit read each record to take its hash from the
sum: 30 µs a result. Entries are now small, and carry that hash.

**A store that never caught up.** At first the leader kept 96 MiB of its log, five seconds' worth at 15,000 requests a second. A store that rejoined under that load
was redundant only after 42 s, when the load had ended: its copy of the state takes six seconds. With 384 MiB, and no second reading of the old state, it took 13 s.

**Figures.** Five stores on one machine of 32 cores that others were using, with requests of 1,000 codes. At 35 and 400 a second both designs ran at the same moment.
At 15,000 they ran once each, etcd on a file system in memory and the new design on the disk, before its log was made longer.

| | etcd | Now |
|---|---|---|
| 35 a second: core-ms a result, all five; accept p99; peak memory of a store | 4.9; 209 ms; 195 MiB | 4.2; 209 ms; 96 MiB |
| 400 a second | 0.79; 207 ms; 359 MiB | 0.98; 210 ms; 419 MiB |
| 15,000 a second, none refused | 0.21; 255 ms; 1,732 MiB | 0.40; 1,292 ms; 1,062 MiB |
| The same with the leader killed, in memory: p99; peak; time to redundant; a listing of 777,000 | | 922 ms; 1,550 MiB; 13 s; 7.4 s |
| Ten million results, in memory: a restarted store answers; is redundant; 256 old results are read | | 2.1 s; 14 s; 7.5 ms |
| Longest gap in acceptance, in ten kills and ten pauses of the leader | | 1.4 s, 1.5 s |
| Modules in `go.mod`; the binary | 87; 55 MB | 54; 42 MB |
| Lines in `internal/storage/store`, without tests | 9,211 | 9,078 |

Most of an accept's time is the gateway's wait for a group. At 15,000 a second the new design costs twice the processor, since every store looks each request up in Pebble
and compacts its input, and it has a longer tail. We kept the simple code. The lines hardly fell: what went in bundles, views, the guard and the shortcuts came back as
the loop, the log and the transport.

**The checker** ran unchanged but for its planted bugs: 756 faults on three and five stores on virtual machines, 156 of them flipped bits, and no promise broken.
Three planted bugs could not be planted as they were. The race with etcd's watch has no counterpart, and gave way to a command that ignores the horizon. Pebble's checksums
can't be switched off, so unread checksums are now planted in the archive. The checker finds both of those by `fsck`. Groups that never grow no longer break a promise, since
the surplus is answered busy, so reads that wait for disks took their place. All 17 of the store's bugs were then caught.

## What the race detector's slowness showed

The detector found no race in the stores. But it makes a large allocation very slow, and so stood in for a slow machine. That showed two bugs.

**Rounds spoiled each other.** Five stores could convene for ever. The second store waited 3 s after it was last called before it convened a round of its own, and a
store reads its whole state to answer Freeze. So once the later stores took 3 s together, the second always stepped in, and voided the first one's nonces. A large
state or slow disks could do the same in production. A longer wait would only move the limit. Now a store reports that it is convening, and nobody begins a round while another does.

**Retries fed on themselves, again.** A client asks one more store every 0.5 s, and each proposed the same group, since none had yet applied the first copy.
The design on etcd [had met this too](recovery.md), and the rewrite lost part of its cure. Five stores under the detector were sent 600 requests of 150 KiB:

| | Proposals for each group | Recorded |
|---|---|---|
| Before | 8 or more | 190 in 100 s |
| A store that is asked again first commits an empty entry (chosen) | 2.4 | all 600 in 90 s |

Copies remain when the empty entry overtakes a first copy that is still on its way to the leader. We also tried waiting twice the last call's time, up to 2 s, before asking a second store.
In an overload without the detector that sent 10% fewer bytes and accepted 3% more, which did not pay for a slower failover. The leader could drop copies by their hash, but two
stores' commands for one group differ in how far they have looked, so that needs a second identity for a command. It was not built.

## Where a store's time goes

These are single runs of `BenchmarkLoad` on a machine that others kept busy, so they show proportions and no tails.

| Share of the five stores' processor time | 400 a second, open for 3 s | 15,000 a second, open for 15 s |
|---|---|---|
| Looking keys up in Pebble, mostly cache misses in its memtables | 17% | 19% |
| Writing to the memtable | 6% | 7% |
| Flushes and compactions | 2% | 17% |
| The scrubs | 10% | 4% |
| The metric of the oldest open request | | 5% |

The last row was a bug. A decided request leaves tombstones, and the metric walked over all of them at each scrape, which took about 0.4 s. So did the listing of model files in each
health check, because its iterator had no upper bound. Both are fixed. The rest is the price of the design: every store looks every request up twice, where etcd stored a group as one value.

Memtables of 16 MiB in place of 64 saved 8% at 400 a second, and cost a fifth more at 15,000. Larger blocks and tables changed nothing. We kept the settings.
A Commit could carry what its proposer has read, and so save every store half of its lookups. That is under a tenth of a store's time, and would let one store's damage spread.

The p99 of 1.3 s was never a like-for-like figure: etcd ran on a file system in memory. With requests open for 15 s, the same code gave 108 ms at 15,000 a second in one run, and
seconds in another when the machine's load was 117. Past 0.5 s the retries above add to any stall.

## Side by side on an idle machine

These are of 1ee043d and 23ac7a9, with five stores on one disk and 32 cores. Each load was measured for a minute. At 35 and 400 a second the two designs ran at the same moment.
At 15,000 etcd ran between two runs of the new design, with requests open for 50 s. Nothing was refused.

| Core-ms a result, all five; accept p99; peak memory of a store | etcd | Now |
|---|---|---|
| 35 a second | 6.9; 207 ms; 206 MiB | 6.8; 207 ms; 115 MiB |
| 400 a second | 0.73; 207 ms; 338 MiB | 0.92; 208 ms; 439 MiB |
| 15,000 a second | 0.20; 111 ms; 1,828 MiB | 0.46 and 0.48; 121 and 129 ms; 1,548 MiB |

So the long tail is gone, and the extra processor time is real: a quarter more at 400 a second, and 2.4 times as much at 15,000.

The longest gap in acceptance was 1.7 s in ten kills of the leader, 1.3 s in ten pauses and 0.16 s in ten clean stops. With ten million results on disk, a restarted store answered after 2.0 s and was
redundant after 12 s, and a wiped one took 48 s for both. Reading 256 old results took 9 ms, with a p99 of 15.

## The tests' disk

An idle store took 137 MB: its ballast, and the 70 MB that Pebble reserves for a write-ahead log. A log now reserves 8 MB. Until Pebble has filled and reused its first few logs, a store is therefore
more likely to exit if another program takes the disk's last byte. Tests that are not about the ballast put a folder in its way. Their stores take 9 MB, and the package `server` peaks at 1.5 GB with 12 tests at once.
