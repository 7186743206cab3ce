# A file as one job

A lone call cost the gateways, the scheduler and the stores 2.5 to 3.6 core-ms, and a file of 5,000 claims took 20,070 calls. The scheduler held every open request, so it had room for 15 s of a national peak.
[`store/jobs.go`](../internal/storage/store/jobs.go) has what was built. The options below were weighed on paper, unless they have figures.

## Where the inputs wait

In the Raft state, pieces would need no sweep, catch-up or backup of their own. But ten million lines of 1,000 inputs are 11 GB, in every snapshot and ahead of live requests in the log. So they are blobs, and the hard part is deleting them.

| Deleting a piece that nothing names | Why not |
|---|---|
| Write it, name it later, and spare what is young | A gateway that is paused for longer accepts a job whose pieces are gone |
| Name it first, in an upload whose ID the gateway draws | A delayed repeat of that call brings a dropped upload back, while a sweep is deleting its piece |
| **Name it first, in an upload that the ledger numbers** | Chosen. A number is never used again, so no clock matters. It costs a commit for each 2 MiB |

## Finding one line

An index of IDs is the cost that jobs are meant to avoid. Three bytes a line in the record would add 300 MB to the ledger for each night of 100 million. So a gateway builds that list when it is first asked:
0.37 s for a job of 100,000 decided lines.

## Smaller choices

- **The acceptance has one flat hash of the lines**, and no tree. An audit meets every line anyway, and their numbers say which one is missing.
- **A switch during an upload is a 429.** To quantize again, the gateway would have to keep up to 1 GiB of values.
- **A tenant's rate spaces its jobs.** A 413 for more lines than one second allows would rule jobs out, and one shared debt would stop live work after every file. The cost is that a tenant can have twice its rate.
- **Usage and the listing's index come from the segments**, and not from the replicated state. So they cover old results, restores and go-ons with no further format.

## What a line costs

These are core-µs on an EPYC with AVX-512 whose other cores were crowded, so trust the ratios. Each is one run, or the mean of two.

| Step, for 1,000 floats of 17 digits | Before | After | By |
|---|---|---|---|
| Parse | 113 | 52 | One pass over a number, and one exact 128-bit division in place of `strconv` |
| Quantize | 44 | 29 | Not copying a port for each value |
| Commit | 29 | 16 | Sixteen lines side by side. We had guessed 4 |

A running cluster on three cores took 100,000 lines of 1,000 short floats, and sent back every receipt, seal and inclusion proof:

| | Gateways | Scheduler | Three stores | All |
|---|---|---|---|---|
| With the first two changes, under a profiler | 207 | 63 | 93 | 362 |
| With all three, and no scan of the numbers for objects | 160 | 62 | 89 | 310 |
| A lone call, at 300 a second, with floats of 17 digits | 1,370 | 360 | 870 | 2,600 |

The aim was 250. About 70 of the 310 are what those nodes take when idle, over the 52 s that one prover needed.
The lone call's profile is flat: parsing and quantizing are 13% of a gateway's time, and signing 5%. The rest is mostly HTTP/2, TLS and waking up, so it was left.

A stream of results was first made on one core, at 20,000 a second. Groups on three cores make 40,000, at 44 µs a line in place of 57.

A later try at the 250 gained nothing that could be measured. Short decimals skip the wide division, and keys a general parser, which the profile put at 15 together.
Old and new, twice each in turn on four crowded cores, took 480 to 520. A quieter run took 315, of which 107 were the idle nodes' 0.28 of a core.
The release took 360 and 308 on four crowded cores, for 50,000 lines each time, of which about 65 were the idle nodes'. The largest part of its profile is reading the numbers, at 27.

## Waiting

With the demo model, three stores and one prover, all on four cores. These are resident MiB:

| Lines waiting | 1.3 million | 3.8 | 6.3 | 10.1 |
|---|---|---|---|---|
| The scheduler | 438 | 541 | 671 | 614 |
| A gateway | 135 | 145 | 123 | 132 |
| A store | 157 | 240 | 320 | 433 |
| The prover | 783 | 814 | 837 | 842 |
| A sealer | 303 | 303 | 303 | 301 |

A store's live heap was then 178 MB, of which 160 were Pebble's caches and the index's filter, whose sizes are fixed. Beside those lines, 50 live requests a second had a median of 2.2 s and a p99 of 3.8, in one run of 40 s.
A store's memory was still rising there, so I went further, with one store and a model of four inputs. From 9.7 to 17.8 million waiting lines, the scheduler's live heap stayed within 152 to 173 MB, and a gateway's within 16 to 26.
The store's went from about 200 to 255 or 276, while 1.9 million results came too, and it had 406 to 601 MiB resident. The prover stayed within 1,433 to 1,488 MiB, and the sealer within 669 to 736.
[The clients' page](job-clients.md) has what a million claims take.

## The records of ended jobs

A job's record is deleted when its last segment expires. Until then it is in the ledger: 578 bytes of a snapshot for a job of two runs, and as much of a backup's memory, measured with 200,000.
At 6,000 jobs a day that is 1.3 GB a year. Release 0.3.0 [files them in the log](filing-jobs.md), by the second way.

| Way out | What it needs |
|---|---|
| Fold old records into blobs | A fingerprint of each name in the state, so it still grows. Blobs' epochs, losses and restores would each gain a case |
| Put the record in a segment, and index it as a lone ID is | The better way, and the format has room. But a body is made before its place in the log is known, so a later segment must carry the record. Accepting a job, finishing a late line, listing, expiry, a go-on and a restore to PostgreSQL must all then read the archive too |

## What went wrong

- Release 0.1.0 can add segments after the tallies exist, since a refused migration sends the operator back to it. A mark that said "counted" would have missed those, so it now has the last segment's number.
- The bucket's sweep and the recount first started inside `Follow`, since only a scheduler followed. Then gateways did too, on tables that were not yet migrated. They are now `Maintain`.
- A stored line has its job's key, which is hashed. The first run forgot to decrypt that in `Follow`, and the stores rightly refused every segment.
- A cancelled job's lines were loaded to fail only while few of its lines were in memory, and those in batches counted. So a cancellation waited for the provers. The test saw that only once it stopped them.
