# A locked backup, and a restore that serves first

## The problem

Replicas share an intruder, and a backup went only to a folder, which the same intruder could encrypt. A restore read every result for each store, and the first start entered every ID again.
[On paper](flat-costs.md#a-hundred-billion-on-paper) that took over a week for ten years of results. The aim was new work within an hour, from a backup that is at most 15 minutes old.

[Package `locked`](../internal/storage/store/history/locked/manifest.go) has the layout and its invariants, and [`copyback.go`](../internal/storage/store/builtin/archive/copyback.go) the stores' part.

## What a store needs before it serves

| Option | |
|---|---|
| Accept first, and check IDs later | An ID could get two outcomes |
| Read the index from the bucket | Every lookup gains the answer "not yet known" |
| Download the stubs, and enter them | 194 s at 100 million, so two days at ten years |
| **Download the stubs and a ready index** | The result is a store's folder of the kind that a cold tier leaves. Recovery gains no state |

The writer could have been a whole archive with no vote. But an archive deletes and overwrites by name, and needs its disk to last. So the writer keeps nothing that it can't read back from the bucket, and its folder for the index is only a cache.
It indexes when half a million entries are waiting, and the restored store enters the rest.

| Where a store finds the backup | |
|---|---|
| In `node.json` | Each host's file would need an edit, and a replaced store would lack it |
| In the keyring, which goes wherever the log does | A restore would have to change a record that it can't always open |
| **In each stub, with the pack's version** | Peers, `fsck`, `audit` and old disks all follow it with no setting. It costs about 100 bytes a segment, until the copying ends |

## Which manifest to believe

A lock protects a version, and not a name. With the bucket's keys one can write over every name, add delete markers, and add manifests. A hash is not enough for a pack either, since a segment keeps its hash when its rows are deleted. So everything is named by its version.

| Option | |
|---|---|
| The newest manifest that parses | An intruder's wins |
| The newest from before the first overwritten name | It gives up the true ones that came later, and a careful intruder overwrites nothing |
| Always ask for `--as-of` | After a fire there is no such time to name |
| **Sign them, and ask for `--as-of` if two keys have signed** | The restore needs no key, since the bucket's dates show which signer came first |

The signature does nothing against an intruder in the cluster, whose erasures the writer copies and signs. Only `--as-of` helps there.
Such erasures can also come back from the old disks, since [no restore undoes one](restrictions.md). The command names them before any node has started.

## Locks, and deleting

A lock that falls short of `--lock` is moved to a quarter beyond it, so each object costs one call in a quarter of a lock. An erasure or an expiry writes new packs, and the old ones' locks run out.
The writer deletes what is no longer locked four times in a lock. With an hour's wait for an expiry, or a sixteenth of a short lock, that makes under 1.6 locks.

A lifecycle rule would need no code. But it would go on after the writer had stopped, and delete the last backup. Times come from the bucket's clock, since a wrong clock here could lock objects for years.

Locks, erasures and the index get a minute or two of each update, so that none of them holds up the newest results. A first backup saves its progress each minute.

## One implementation

The folder and the bucket share how a ledger is taken, how a history is refused, and all of the restore but the log. They don't share the log's layout.
Users have folders, `fsck` and `audit` read them as a store's archive, and the guide mends a store with their files. Packs in a folder would have ended those.

## Measured

`TestTimeTheComeback` gives a real cluster's ledger the made-up log of [`BenchmarkHistory`](flat-costs.md), whose stubs and index have their real size. It times all from `init` to a new result that `submit` has verified, with its inclusion.
Three stores, nine other nodes and SeaweedFS shared three cores of a busy EPYC, and read from the page cache. The stores were filled one after another. Each figure is of three runs.

| Results | Stubs and index, for each store | `restore` of three stores | Its core-seconds | The first verified result |
|---|---|---|---|---|
| 10 million | 84 MB | 1.1 to 1.2 s | 1.4 to 1.7 | 7.8 to 8.2 s |
| 100 million | 846 MB | 6.5 to 8.3 s | 11 to 16 | **16 to 20 s** |

From one size to the other, a store's restore grows by 20 to 27 ms for a million results, which is 310 to 420 MB a second. **100 billion would then take 33 to 45 minutes**, if each store is restored on its own host, and the bucket, the network and the disk keep that rate.
That is on paper. Segments of 300 results would need two or three times the rate. The command takes 4 to 6 core-seconds a GB, so 1 GB a second needs six cores. The models and the open jobs' inputs come on top.

The time after the restore also grew, from 6.7 s to between 8 and 14. Each store scrubs and copies back for half of its time, which here competes with the provers. At 40 million, with the copying held up, it was 7.1 to 7.4 s. The rest was not traced.

With 2 million results of real size, a backup of three running stores took 8.8 to 10 s. That is 200,000 a second, or twenty times the peak. So the lag is the pause of 30 s and a few seconds more. It was not measured under a real peak.

## What went wrong

- **The first result took 24 to 30 s at 100 million, and we blamed the copying.** A profile showed a gateway hashing the whole transparency log, because the made-up ledger lacked the cached hashes that a real one has.
  A cluster that no client has ever asked for a checkpoint still pays that once, with or without a restore (`-lost-unhashed`).
- **Copying back made 27 segments a second**, since it mended each alone, and read a file of stubs each time. Whole packs made 220 to 280 there, before the copying was held to half of the time.
- **An update stopped at the first piece that the cluster had deleted.** On a busy cluster the oldest piece is always about to go, so every try could have failed alike. It now copies the others first.
- **`init --from` and `restore` waited up to 38 s for a dead cluster**, by their timeouts. They now wait for none whose hosts refuse the call. Silent hosts still cost 4 s at each of three steps.

## What is left

- A new cluster's backup begins in a new folder, and has no manifest to restore until it has copied all of history. At ten years that is days, in which only the old backup protects anything.
- The copying back may outlast the old backup's locks. Nothing deletes the packs then, but an intruder could.
- An update copies all of a new job's inputs before the log. A backlog of 100 GB can put the backup over 15 minutes behind, and the alert says so.
- A restore into PostgreSQL copies every result before it serves. The guide's way with that service's own tools was tested only in its parts.
- `fsck` does not read a bucket's backup. A restore to a spare cluster is its check.
- Only SeaweedFS was run. S3 itself follows its documents.
