# An upgrade with one stop

## The problem

Running beside 0.2.x blocked four cures and any new proof protocol. It also kept code that served only the minutes of a roll, and had bugs of its own ([KN16](bugs/fixed/KN16-a-receipt-confirmed-a-guess-by-default.md)).
So 0.3.0 stops once. The stop must be short at any size, and no node of either release may use storage that is half migrated.

## The format's number

| Option | |
|---|---|
| A file in each store's folder | The migration would need a run on every host, and a store with an old disk could never come back |
| A field of the keyring | A restore may unite an old ledger with a later keyring |
| **A field of the ledger** | It goes back with the ledger, and a store that missed the migration catches up as usual |

It rises twice. The first step shuts the earlier releases out, and the second lets this release's nodes in. With one step, a killed migration would leave either old nodes on changed data, or new nodes on unfinished data.

The stores run on any format, and refuse gateways and schedulers. Those wait and say what to run, so pods don't crash in a loop. Only `up` exits.

A restore, or a go-on on PostgreSQL, writes the ledger with this release's code, so it shuts the earlier ones out too, and leaves the second step to the migration. An empty database has no number. A go-on gives it the present one, since it derives all of that ledger itself.
That go-on can't tell an old bucket from a migrated one. Nothing is lost by that: an old version is refused with the remedy, and the migration runs every step whatever the number.

## Shutting out programs that check no number

- **On PostgreSQL** they decode the state before every answer, and Go matches a JSON key to a field whatever its case. So a key `time` with a sentence in it fails all three releases, even while they run, and the error quotes the sentence. A trigger was the other way, but would have let reads go on.
- **A store** of 0.2.1 refuses only a sealed folder, so the fence is a file `sealed` beside the earlier fence's folder. Its message is misleading, and can't be changed. A higher version of the state would have been taken for a lost one, and moved aside.

That replaced [the fences](older-programs.md) that depended on the keyring, the open requests and the last segment.
A first test killed the migration and found a lagging store with no fence. It could form no quorum, but the migration now fences each folder that it runs.

The bucket first had no fence, which we took for harmless. A second reading ran 0.2.1's go-on from a dump of before the migration. It served, its audit found two false problems, and after another migration every tenant's `core_seconds` was 0, with no warning.
A new object would be passed over, and a huge incarnation would overflow the old programs' counter. But they all decode the bucket's keyring, and refuse bytes after it. So the migration appends a value there, and so does each later write.
Release 0.2.1 stops before it counts anything. Release 0.2.0 stops only after that, so a go-on that finds its unfinished work counts the log again.

## Preparing

| Option | |
|---|---|
| Keep the compiled versions in the operator's folder | The stop would still upload them: 24 GB for 200 versions of the 60M model |
| Read a backup | The same, and the backup may be old |
| **Store them in the old cluster, unpublished** | The stop only publishes and switches. It takes a few calls to old stores, which a test holds to each release |

Release 0.1.0 has no keys for the weights, so for that only the manifests are kept, in the user's cache.
A version that is retired between the two runs would have left its weights under its successor, so the stop deletes those.

The migration from 0.1.0 imported each ONNX file again. That would change a version that 0.2.0 had read otherwise, and tie every later importer to the old ones. It now decodes the stored compiled model, whose hash the card has. No released program could then compute the new commitment of such a version, so `model commit` has `--uncorrected`.
It also dropped canaries and targets, which 0.1.0 did not have. A switch for all tenants ends the canaries, so they are saved before it. A test kills that at every write.

A random history went on from a dump of before the migration, with a bucket in which the successor had since been retired. The switch failed, and left the storage closed to every release. We had seen that case, and thought it unreachable.
Now no single version can hold up the last step: it is reported, and the operator activates another.

## Open work

A request is pinned to its version, so it can't pass to the successor.

| Option | |
|---|---|
| Keep the old prover for it | Two provers for ever |
| Always fail it | We built this first. But a failure spends an ID, a bulk job may have 100,000, and the documents promised that no upgrade fails a request |
| Always refuse | A restored backup has open work, and perhaps no old program beside it |
| **Refuse while the old release can still run, unless the operator accepts the failures** | The refusal comes before any change |

Work whose version keeps its commitment just stays open.

## What grew with the results

The earlier migration read every segment's heading, in case 0.1.0 had written after it. It also read every model's files, and on PostgreSQL listed the bucket and rewrote the tables.
Now those run only where 0.1.0 has written, and `--prepare` reads the headings ahead. Each switch also logged a segment of its own, in turn. They now share one, and 16 names switch at a time.

## The stop, measured

`TestTimeTheStop` restores a backup of 0.2.1 with 200 small versions under 100 names, and migrates it with a program whose protocol is one higher. So every version changes. The backup's log was replaced by that of `BenchmarkHistory`, with 4,096 results a segment.
The stop runs from the first signal to the first new result. Each figure is one run, on four cores of a shared EPYC. The two larger ones ran beside other tests on those cores, and the two smaller did not.

| Storage | Results | `store migrate` | The whole stop |
|---|---|---|---|
| Three stores with a cold tier | 1 million | 3.4 s | 7.1 s |
| | 100 million | 6.0 s | 10.5 s |
| PostgreSQL and S3 | 1 million | 1.9 s | 6.9 s |
| | 10 million | 5.4 s | 10.8 s |

`--prepare` took 87 s. Large models, round trips between regions, and logs of many small segments were not measured. A large model adds its provers' loading to the start, and to the migration one look for each 4 MiB of its files.
