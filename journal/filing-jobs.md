# Filing ended jobs in the log

A job's record lasts as long as its lines, which with no retention is for ever. Up to release 0.2.0 it stayed in the ledger, and so in every snapshot and every backup's state
([KN37](bugs/fixed/KN37-ended-jobs-stay-in-the-ledger.md)). Now the record of a job that has ended goes into the log. The invariants are at the top of `store/filing.go`.

## How

- The leading scheduler appends a segment of records once 32 jobs have ended. The step that appends it takes them out of the ledger.
- The records are in the part of a segment that has names, which expiry removes. Their details are under the tenant's key, as they were in the ledger, so an erasure reaches them as before.
- A built-in store's index has each whole record, and so does a cold segment's stub. So reading a job never needs the bucket, and a restore of only the ledger and the index would have every job.
- PostgreSQL keeps the row as its index, with the number of the segment that filed it. A backup's state leaves such rows out.
- A job is accepted only if its proposer has searched the index as far as the last filing. That is the rule for a request's ID again.
- `store migrate` files for up to 20 s, and leaves the rest to the scheduler. Each segment is one atomic step, so it can be killed anywhere.
- If a filing is [given up](one-record-of-a-loss.md), or a go-on undoes it, each job whose lines remain gets a record in the ledger again, so its name stays spent. On built-in storage that record may say only that the job is lost.

## Measured

`BenchmarkFiling` loads one store with made-up jobs of two runs each, and takes a backup before and after filing them. One run, on three cores that other tests shared, so the times are rough.

| Ended jobs | Snapshot before | After | A backup's update, before | After | Filing them all | Reading a job, before | After |
|---|---|---|---|---|---|---|---|
| 2,000 | 1.1 MB | 1.2 KB | 0.3 s | 0.06 s | 0.2 s | 1.9 ms | 1.8 ms |
| 20,000 | 11 MB | 1.2 KB | 2.3 s | 0.09 s | 3.1 s | 1.4 ms | 1.3 ms |
| 200,000 | 110 MB | 1.2 KB | 18 s | 0.27 s | 29 s | 0.8 ms | 0.6 ms |

## Ways not taken

| Way | Why not |
|---|---|
| The record in a segment's header | A header is never deleted, and a job's name must be |
| In the segment that ends the job | That segment's body is made before its place is known, and the record names the place |
| Filing on a timer | An idle cluster would become newer than its backup, and a restore would refuse |

## What is left

- A filed record's bytes stay until the segment that filed it expires. For the jobs that a migration files, that is up to a whole retention later than their lines. They are not served meanwhile.
- A lost job's record stays in the ledger.
- A snapshot still grows with the catalog, the tokens and the IDs of switches. [What grows](what-grows.md) has their sizes.
