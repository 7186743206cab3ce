# PostgreSQL and S3

A review from a buyer's side said that the built-in stores would not do for a billion results a year: every store holds all of them, and reads them all at each start.
It asked for PostgreSQL and an object store. [The design page](../docs/design/external-storage.md) has what was built. This page has the choices and the measurements.

## One row, written by every transaction

The hard part was not the schema, but knowing when PostgreSQL's answer is durable. We could have used serializable transactions and left reads alone. But a read on a deposed primary succeeds
at any isolation level, and so does a read of a commit that no standby has. Only a write waits for a standby. So every transaction writes one counter, which also orders them and numbers the requests.

The price is a global lock and a commit for each read, which the grouping of calls pays for. It has two costs that we found later.

- **Whatever a transaction waits for, all wait for.** That showed at 100 million IDs, below.
- **A long snapshot makes the row slow.** With one open, `pgbench` updated the row 41,378 times in 90 s, and an update went from 1.0 ms to 3.8 ms. The guide says to keep `pg_dump` off this database.

One trap was not in the first list. Emptying `synchronous_standby_names` releases the commits that are waiting, with no warning, so checking the setting at a transaction's start is not enough.
A transaction now also fails if the settings were reloaded while it ran. We removed that check, the one for warnings, the commit of reads and the memory of the counter, one at a time, and a test on real servers failed for each.

## Two tables for requests

The first draft kept one row for each request, and updated it with the outcome. That leaves a dead row for every result in the one table that grows without end. Now open requests have a small table, and
outcomes a large one that is only inserted into. We did not measure the first.

## 100 million IDs

In this section and the next two, a transaction sent its statements one at a time. [Two batches](#two-batches) has the present code's figures.

The database was a virtual machine with 4 cores and 16 GiB, holding 19.1 GB of rows and a 6.4 GB index, which is 255 bytes an ID. IDs were 16 random hex digits under 40 tenants. Commits waited for `pg_receivewal --synchronous`
on another machine. Each run began with the kernel's cache emptied, and lasted 60 s at 400 accepts and 400 reads of random old IDs a second, while the new requests were being finished.

| p50 and p99, in ms | Accept | Read |
|---|---|---|
| As first written | 134, 496 | 136, 451 |
| **Kept**: the keys' pages are read first, on four connections and with no lock | 124, 325 | 123, 351 |
| And a group waits 50 ms at most, in place of 200 | 46, 198 | 46, 211 |

The aim was a p99 under 300 ms, and only the last row meets it. **We took that change back**, because the 60M model's p99 was then 10 s (see below). In this benchmark the client was on the database's machine, which hid the cost of more transactions.

As first written, that database took 4,796 of 5,000 accepts a second, with a p99 of 5 s, and finished only 922 a second. We did not run that again. **At that rate the index must fit in memory.**

## 5,000 accepts a second

`BenchmarkLoad` offers requests of 1,000 codes through two clients, while a third finishes them in segments of 1,024. The database starts empty, and has a synchronous standby.

| Where | Lasted | Accepted a second | Failed | p99 | Finished a second |
|---|---|---|---|---|---|
| One busy machine of 32 cores, as first written | 20 s | 4,986 | 0 | 246 ms | 4,403, with the start included |
| The primary on a virtual machine of 2 cores, 1.7 ms away | 30 s | 4,991 | 0 | 2.3 s | 2,287 |

Offered 10,000 a second, the second accepted 5,682. It can take a burst of 5,000 a second, but it does not finish them as fast, so it could not keep that up.

## The 60M model at 400 a second

`sliceproof load`, with bursts of twice the mean and one task in 200 stalled for 120 s. The provers had 8 cores each, and the primary had a machine with 2. One machine with 8 ran both gateways, the standby, SeaweedFS and the
load. These were virtual machines with AMD EPYC processors, whose speeds vary. Each row is one run, in which every request was accepted and verified.

| Storage | Provers | Requests | p50 | p99 | Core-seconds a result, in our own processes |
|---|---|---|---|---|---|
| Three built-in stores, on the gateways' machine | 2 | 95,746 | 2.99 s | 5.96 s | 0.0242 |
| PostgreSQL and S3, as first written | 2 | 95,746 | 3.23 s | 6.21 s | 0.0239 |
| The same, with the pages read first and groups of 50 ms | 3 | 71,607 | 3.88 s | 9.97 s | 0.0294 |
| And with a lock that is granted in order, for 2 minutes | 2 | | 4.90 s | 10.34 s | 0.0283 |

**No run met the target of 5 s**, the built-in stores' included.

In the last two runs the lock was saturated. A transaction holds it for about five round trips, each of 1.7 ms there, and the gateways made 70 to 80 a second, which took 150 to 230 ms each on average. We guessed
that the long waits came from a row's lock not being granted in order, and tried an advisory lock before it. That made no difference, and is gone.

The second run left 214 segments of 44.0 MB in the bucket, or 459 bytes a result, and 289 bytes a result in the database, whose IDs had 21 characters.

## Two batches

The cause of the saturated lock was the round trips made under it. No query of ours depends on another's answer, but for the follower's, which now starts again if its cursor proves stale. So a transaction's reads
are sent behind the statement that takes the lock, and its commit behind its writes. That leaves one round trip to the gateway, and the wait for the standby. A transaction's function no longer has a connection at all.

We considered three ways to go further, and built none.

- A transaction that only reads could send its commit in the first batch. But it would then advance an old database's counter before the gateway had compared it, and could not record the finding in the same commit.
- The second reading of the settings could go behind the commit. It holds no lock, so that would gain little, and would give a reload less time to reach the session.
- Inputs could be written to a table of their own before the lock is taken. That is a second table and a second step for the follower, and 5,000 a second is reached without it.

All runs below are on AMD EPYC virtual machines. The primary and the standby had 4 cores each, and the primary was 1.8 ms from the clients' machine, which had 8 and also ran SeaweedFS. Sending it 300 KB took 6 ms. `shared_buffers`
and `max_wal_size` were 4 GB. The rows are all of `BenchmarkLoad`'s runs on a new database, in the order in which they were made. The benchmark holds each segment for 2 s, so "finished" is always a little under the rate.

| Statements | Offered a second | Lasted | Accepted a second | Failed | p99 | Finished a second |
|---|---|---|---|---|---|---|
| In two batches, on servers just started | 5,000 | 60 s | 4,383 | 37,314 | 5 s, the limit | 785 |
| One at a time | 5,000 | 60 s | 5,009 | 0 | 558 ms | 4,198 |
| In two batches | 3,500 | 40 s | 3,505 | 0 | 247 ms | 3,302 |
| In two batches | 5,000 | 60 s | 5,000 | 0 | 883 ms | 4,523 |
| One at a time | 5,000 | 60 s | 4,993 | 0 | 1.8 s | 4,164 |
| **In two batches** | 5,000 | 300 s | 5,003 | 0 | 337 ms | 4,966 |
| One at a time | 5,000 | 300 s | 4,981 | 6,767 | 3.7 s | 4,949 |
| In two batches | 6,500 | 120 s | 6,495 | 0 | 161 ms | 6,383 |

In the run in bold, 11,266 requests were open after 39 s, and as many after 257 s. We did not find the cause of the first row. It was those machines' first work, so we suspect memory and disk that were touched for the first time.
The last row is better than those with less load, which shows how much the machines vary. The second and third runs overlapped by about 10 s.

**We expected more of this change than it gave.** At 5,000 a second the groups are full, and only about 45 transactions a second are needed. Most of the lock's time then goes to moving bytes and to the standby. In 300 samples of each of two
runs, the lock was held about 90% of the time before, and 73% now, of which the wait for the standby is over a quarter. Much of the gain over the earlier table is from the machines, since the old code did better here too.

The 100 million IDs were made as before, on a primary of 4 cores and 16 GiB. This time the clients and `pg_receivewal` were on the other machine. Each run lasted 60 s, with 400 reads a second.

| p50 and p99, in ms | Accept | Read |
|---|---|---|
| One at a time, with the caches emptied | 131, 267 | 128, 260 |
| **In two batches**, with the caches emptied | 123, 228 | 123, 240 |
| The same again, with the caches left | 124, 231 | 125, 242 |
| In two batches, at 5,000 accepts a second | 207, 2,462 | 258, 1,771 |

At 400 a second the aim of 300 ms is met, and on these machines the old code met it too. Up to 200 ms of each figure is the wait for a group. In the last row 256 accepts failed, and only 3,089 a second were finished.
**So 5,000 a second is sustained on a new database, and not on this one.**

The 60M model ran once, at 400 a second for 5 minutes, with the same bursts and stalls as before, on 8 provers of 4 cores that had a machine each. All 119,668 requests were accepted and verified, with a p50 of 2.70 s and
**a p99 of 4.82 s**, at 0.031 core-seconds a result in our own processes. The first minute's p99 was 5.4 s, and the others' 4.1 to 4.4 s. The built-in stores [reach 4.4 s](target-latency.md) on as many provers.
We did not run the old code on 32 cores, so we can't say how much of the step from 6.2 s is the provers'.

## Under faults

On the present code, at a58937e, `make check-external EXTERNAL_ROUNDS=3` ran with the seeds 2 to 5, for about 15 minutes side by side on one busy machine. The four played **108 faults of the database and the bucket,
and 96 others, and no promise was broken**. All 38,666 accepted requests got a verified result. In one run 252 were seen later than 90 s, and the longest time with no acceptance was 37.0 s. The three planted bugs of this store are still caught.

The whole target, with its 12 rounds and seed 1, took 54 minutes on that code. It played 180 faults and broke no promise. All 37,436 accepted requests got a verified result, and 14 were seen later than 90 s.

The checker did not yet [judge time under faults](strict-checker.md), so none of these runs shows that promise 5 was kept.

Earlier, four runs of `make check-external`'s faults, with the seeds 1 to 4 and three rounds each, lasted about 14 minutes side by side on one overloaded machine. They played 108 faults of the database and the bucket, and 72 of the gateways,
and no promise was broken. All 39,115 accepted requests got a verified result, and 392 of them were seen later than 90 s. The longest time with no acceptance was 28.3 s. Those runs came before the pages were read first.
Seven more runs, three before them and four after, were stopped early: for a fix, and for want of disk. They played 260 faults of both kinds, with no last reading, and their histories break no promise.

What the checker's first runs taught:

- **We guessed that Patroni would rewind the standbys of a primary that returns with an old disk.** It lets that primary lead, and the standbys wait for a log that it doesn't have. Nothing commits, which is safe.
  The loss comes when an administrator clones the standbys anew, so the fault does that.
- **Two of three planted bugs were at first reported as the wrong broken promise.** With the warning ignored, or with reads left uncommitted, a gateway remembers a counter that the new primary lacks, and stops the cluster before
  any client sees a loss. Those plants now disable that second defence too, and all three are caught.
- **A gateway could stay with a deposed primary for good.** It moved to the next host only when its own commit hung. Behind another gateway's hanging commit it only ever timed out on the lock. We found this while looking
  for the cause of the point above, which it was not.

## The libraries

pgx, minio-go and goose make the stripped binary 37.5 MB, from 29.9. Their init functions allocate 0.4 MB. The first draft migrated with tern, which brings a template library. With its 0.3 MB more, every command
began with a garbage collection.

`verify` spent about a third of its time collecting garbage that it never needs back, so it now collects less often. The median of 150 runs on a quiet virtual machine, for the demonstration's model, is 23.3 ms for the whole process.
Without the three libraries it is 20.6 ms.
