# A segment's way from Finish to its readers

## The problem

At the peak, the slowest 1% of in-line calls waited 432 ms for their segment to be stored, and a median one 97 to 124. One round trip is 30.
`BenchmarkLanes` shows the same on one machine. It has three stores 30 ms apart on four crowded cores, and a caller beside their leader. Each second brings 2,400 in-line requests in 15 segments,
1,600 other lone requests, and 16,000 lines in segments of 8,192. **Storing** ends when `Finish` returns, and **reading** when the caller has heard of the head and has the segment.

| ms: median; slowest 1% | Storing in line | Reading | Storing a bulk segment |
|---|---|---|---|
| The limit of this design | 60 | 0 | 90 |
| Before, one run | 101; 587 | 12; 117 | 292; 730 |
| After, the first run | 78; 114 | 2; 27 | 250; 440 |
| After, the best and the worst of four | 76; 103 and 82; 165 | 2; 19 and 3; 41 | 246; 420 and 268; 477 |

The first four changes below went in together, and **were not timed apart**. Only announcing and the loops can have changed the reading, and only the other two the storing.

## What changed

**A large body is sent ahead, into memory.** The obvious cure was a durable draft on a majority, named by the body's hash, as external storage has. But a staged file is the header and then the body, and recovery, `fsck` and go-on all find it by the segment's hash.
A draft would have been a second kind of copy for each of those, and for erasure and the epoch. So the body only waits in the peers' memory, and each peer stages the whole file when the header comes. What counts as a copy, and when the epoch is read, are as before.
The price is that a bulk segment's write to disk still lies inside the chain. At full size a peer staged a segment in 2 ms, on average.

**The chain hashes before its lock**, on both kinds of storage: 33 ms for 8,192 rows. A filing now overlaps with results, since a filed job's lines are all decided. Two filings still don't overlap, because one may renumber a job.

**A segment is announced at its commit.** It used to be read and hashed twice, renamed, synced, parsed and indexed first, behind any bulk segment. It is now parsed while it is being staged, and served from its staged file until the index has it.

**Blobs and pieces have their own loop.** Damaged segments are still repaired in the log's loop, since that must not run beside a migration or a new incarnation. They now delay only the index.

**A starved store says so in its pulse, and gives up the lead.** With a tenth of its time, from 5 s on, storing took 119; 205 ms and accepting 104; 144, in one run. The caller was then a round trip from every useful store.
Having the store refuse calls would have been simpler, but a caller that reaches only that store would get nothing.

**So does a store whose archive is far behind.** A store that was frozen for 30 s had its state again long before its segments, and its region's callers came back to it at once. In the next 15 s the slowest 1% of reads took 1,634 ms, and of accepts 638.
They now take 99 and 166, or 106 and 171 in a second run. A store that was killed never did that, since it copies the archive before it votes.

[LIM5](bugs/fixed/LIM5-open-jobs-make-each-new-job-dear.md) has the news of jobs.

## What lies in series now

| Step | Round trips | Syncs |
|---|---|---|
| Staging on a majority | 1 | 2: the file, and its folder |
| The commit | 1 | 1 |
| A store in another region hears of it | ½ | none, where there was 1 |

**One round trip would need the copy to travel with the commit.** We worked through two ways, and built neither.

- With the body in Raft's log, an erased tenant's rows would stay in that log's files, and every accept would queue behind seals.
- A follower could refuse an entry until it has staged the segment. But recovery takes it that any commit in any log, applied or not, has its copies on a majority. A log's tail would then name a segment that one disk has, and a leader that lost that file could commit nothing more.

That would save 30 to 50 ms of some 550, in the code that the promise of durability rests on.

## What did not help

- **Keeping 32 segments' IDs, and not 288.** The earlier 105 and 189 ms for a commit of 2,048 IDs match Pebble's default memory, with which `BenchmarkWindow` gives 105 and 229. With a store's own settings it gives 16 and 19.
  In `BenchmarkLanes`, the leader's `Apply` took 3.1 and 3.7 s of 30 with 288, and 3.3 and 3.9 with 32. A store with a disk under 8 GiB has less memory for its state, and lies between.
- **Freezing a recovery's stores side by side** (BIG4) did help, and was taken back. With six stores 50 ms apart and small states, three restarts took 2.2 to 2.7 s, against 2.7 to 3.6.
  But two tests of go-on then failed in one run. In one, the quicker recovery reached a store that had yet to hear from the best log's store, and so had to begin a second incarnation. In the other, a rival overtook a go-on after it had begun.
  That wants more care than half a second is worth. We never had BIG4's 10 s on one machine.
- **Clearing the vector registers before SHA-256.** The leader hashed for 2.5 and 3.2 s, against 3.0 and 2.6 without.
- **Reading the statuses while the body is written, on PostgreSQL.** A lone segment took 253 and 254 ms, against 258 and 279, since one process's transactions take turns.

## What stands in the way

- A result costs the leader 36 to 45 µs in this benchmark, and 46 before. That is about one core for 27,000 a second, with two peers and no tunnels. At full size before these changes, the leader was 75% busy on four threads, half of that in the kernel.
  Here 14% goes to `Apply`, 10% to the leaves' tree, 10% to the index and 10% to preparing accepts. No one part is worth a new concept.
- At full size with these changes, on slower machines, an accept took the leader 42 ms and a peer staged a segment in 4. So the 96 ms that a segment took there are still two round trips.
- `Apply` is one order. A commit of 2,048 lone requests holds up the accepts behind it for 19 ms. Jobs' lines cost it next to nothing.
- On external storage a segment still takes six round trips, and holds up the next for two. A go-on takes a header as evidence of its parent, so headers can't go ahead.
