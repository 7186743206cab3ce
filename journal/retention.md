# Deleting from a log that only grows

## The problem

Nothing could be deleted. An erasure destroyed a key and freed no byte, and did nothing to what release 0.1.0 had written. A stolen ring read all later data.
[The design](../docs/design/archive.md) says what was built. The options were weighed on paper, unless they have figures.

## Freeing bytes

| Option | Why not |
|---|---|
| Delete a prefix of the segments | Catch-up, backup, restore, `fsck` and `audit` each take a missing segment for a loss, and would need a second rule. It does nothing for an erasure |
| List each part's hash in the body | 32 bytes for each tenant in each segment. A result among 2,000 tenants had 7 to spare |
| **Hash the parts' hashes, and store one only when its part is gone** | Chosen. No hash changes, so whatever copies segments needed no change |

| Bytes a result, in a batch of 4,096 | Stored | With the largest tenant erased | Expired |
|---|---|---|---|
| One tenant | 226 | 131 | 32 |
| 2,000 uneven tenants | 244, from 243 | 232 | 44 |

An erased tenant's hashed IDs and its leaves in the batch stay. The second are in its neighbours' receipts.

## Knowing an age

On one host, one wrong clock is all of them, and a boot in the wrong decade would destroy the archive. So agreeing wall clocks are not enough. The scheduler's served time would not do either, since it stands still with no prover.
Marks of the head, timed by a stopwatch, can only be late. They are a cached value: in the ring, each would count as a change, and `restore` would call an idle cluster newer than its backup.
A process's own stopwatch would lose every full restart, so it is the machine's uptime.

## Which keys may go

Periods were seconds on the scheduler's clock. A scheduler that is paused between encrypting and committing would then put a new segment under a key that is gone.
A segment's number is known only to the store, which has no key. So the period is now an upper bound on the segment's time, which the store checks. A refused segment is encrypted again, with twice the slack.

Inputs can't have such a bound, since a request may stay open for longer than the retention. They have a tree of their own, and the ledger refuses an input from before the last expiry.

The ledger takes what has expired from the notice's segment, and not from the ring. A ring can outlive its log in a go-on, and would then expire new segments that got the old numbers.

## Bodies that were never committed

On S3 a body is written first, under its hash. If its commit fails, nothing leads to it, so its hashed IDs, seal and ciphertext stayed after their keys had gone.

| Option | Why not |
|---|---|
| List `bodies/`, and delete what no header names | It reads all of history |
| Delete it when its commit fails | A kill skips that, and a commit that seemed to fail may have happened |
| **A row for each, until its commit, and the same thinning as for a segment** | Chosen. It removes only what has no key, so a row that is wrong does no harm. It leaves 32 bytes an outcome, and all of it in a cluster that deletes nothing |

That is a third transaction for each segment, outside its turn. `BenchmarkSegments` gave 7, 21, 21, 17, 16 and 20 a second, against 23, 20, 23, 19, 19 and 16 without it, in turn on crowded cores.

## A new master key

Each replacement adds a key that all later data needs. IDs keep their hashes. With a key for each generation, every new ID would cost one more lookup for each replacement, for as long as that generation has a result.
So a thief with an old ring can still test whether an ID was used. The stores compare headers' ciphertexts, so an open request's status now names its generation.
That is a second value after its header, since 0.1.0's records are arrays. Retiring a version, which was written meanwhile, read them without it, and would have stopped every store.

## Release 0.1.0's segments

| Option | Why not |
|---|---|
| Encrypt each whole, under the common key | No tenant could be erased |
| Write a new chain, and restore it | A new origin changes every inclusion file, and audits have kept the old heads |
| **A twin that keeps the old hash** | Chosen. The price is that anyone can claim a hash, so the twin holds the original for an audit, and its rows twice |

Its batches drew all nonces and the order from one seed, which any tenant's section would have shown. A twin stores each row's nonces, and all the leaves in a public order.
Deleting a key from Pebble leaves it in recycled logs and in the manifest, so a store copies its state to new files, once. PostgreSQL gets `VACUUM FULL`.

## The origin

C2SP wants a key's name to be the origin. One origin for ever would make a restore that loses results a fork, which a witness never gets over. So a new log has the bare name until its first restore.

## Measured

These are from two cores of a crowded AMD EPYC.

- With a retention of 20 s, nine outcomes were last read 19.8 to 20.2 s after they were first read, on both kinds of storage.
- Encoding a full batch took 46, 52 and 45 ms, against 58, 64 and 42 for f5c9bd12, run in turn. Reading it differed no more. The owners' leaves were not timed apart: they add one hash for each outcome.
- A migration was killed at ever later moments of its encrypting, 15 times on the built-in stores and 20 on PostgreSQL. It then finished, and no ID, fingerprint or model's file was found in the clear.
- The checker first set every clock an hour ahead. A bucket then refuses every call, so nothing expired at all. It now uses ten minutes, which is thirty times its retention.
