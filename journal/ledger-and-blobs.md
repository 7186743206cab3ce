# A ledger and blobs, under one backup, restore and fsck

## The problem

Only the built-in stores could be backed up. A restore had two implementations, and `fsck` walked the log in two ways. "Does this state have all that that one confirmed?" was written three times:
over a snapshot's keys, over a database's rows, and as a comparison of counts. Every new kind of data, such as jobs or keys, would have had to be added to each.

## The design

An operator's command sees storage through three interfaces of one method each.

| | Method | Built in | External |
|---|---|---|---|
| `store.Ledger` | `Contents` | `admin.Running` | `external.Reader` |
| `store.Blobs` | `Get` | `admin.Running`, an archive's folder | `external.Reader` |
| `store.Target` | `Load` | `admin.Stopped` | `external.Loader` |

Package `history` has the backup and the restore, `Contents.Includes` is the one comparison, and `fsck.CheckLog` the one walk. No stored format changed, and package `recovery` was not touched.

## Options

| Question | Chosen | The other way |
|---|---|---|
| What passes between kinds? | `Contents`, always. A restore onto built-in stores builds a state from them | Copying the stores' own snapshot when both ends are built in. That is two paths, and a table that `Contents` forgot would be lost only in a move, which is seldom tested |
| How is PostgreSQL read? | One snapshot with no lock, and then a commit on the same server, which shows that the snapshot is durable | An ordinary transaction would hold the row that every gateway needs while it read all open requests |
| Which way does `fsck` walk? | From the head down, so each segment is asked for by its hash | Upward needs a marker or an index for every segment, and those are what is being checked |
| Does a restore undo anything on external storage? | Never. With `--accept-loss` it takes an emptied database and keeps the bucket's later results | Undoing would mean deleting markers, on which the detection of old databases rests |
| Are gateways' calls split too? | No | The built-in stores write a segment and commit it in one call, on the store, under the epoch. Splitting that changes the protocol, and belongs with the next format of segments |

## The external store, by job

`external.Store` was one struct with 117 methods. It is now a list of parts, and no behaviour changed.

| Part | Job | Methods |
|---|---|---|
| Package `postgres` | A commit that the standbys have. It knows one row, and nothing of what is kept | 9 |
| Package `blobs` | Segments, markers, incarnations and files in the bucket. It knows no database | 12 |
| `ledger` | Transactions that the bucket does not contradict, and setting up | 42 |
| `outcomes`, `requests`, `models`, `health`, `lossWatch`, `election` | One group of calls each, with its own state | 2 to 13 |

`ledger` is still large, and needs the bucket: the bucket is its witness against an old database, so the two can't be made strangers.

## What it costs

- I expected to remove code. The commands' own code grew by about 130 lines, with the backup of PostgreSQL and S3, and the split added about 200, mostly headers and constructors.
- `backup` and `restore` hold the open requests in memory, once. They were streamed before. That is at most the stores' limit of 1 GiB.
- A backup no longer has the recorded batches, the leader, or the switches that were refused. A restored scheduler makes new batches.
- A backup of external storage reads every model's files for their hashes, since the bucket keeps them by name.
- PostgreSQL now notes each limit that is replaced. Without that, a later backup could not be told from a rival's.

## For what comes next

- A blob is named by a segment's number, or by its hash. A header fits the first, and a body or a job's piece the second. `archive.Copy` and `Loader.Load` must then copy what those name.
- Encryption happens above the store, so neither interface sees it. Wrapped keys would be a field of `Contents`. `TestContentsKeepEveryTableThatMustLast` fails for a table that `Contents` lacks, if its fixture fills that table.
- Deletion needs a `Discard` beside `Get`, and the ledger must say what was discarded, since `Includes` and `fsck` take a missing blob for a loss.
- A cold tier is a `Blobs` that tries another.

Two things are still written for each kind: `store go-on`, and `fsck`'s checks of the index and of the models' files.
