# Old segments in a bucket, with no word to the ledger

## The problem

A hundred billion results take 25 to 100 TB. Every built-in store held all of them, and an empty one would have copied them for nine days. [`move.go`](../internal/storage/store/builtin/archive/move.go) says what was built, and [another page](flat-costs.md) what it costs.

## Who decides that a segment is cold

| Option | Why not |
|---|---|
| The leader uploads a pack, and commits its hash | The first plan. An operator can go on from an old state with a later archive, or the reverse, so the list of packs would need its own rules in every kind of recovery. And one store's reading would delete three stores' copies |
| The bucket decides: whoever first creates `packs/FIRST` fixes where it ends | It rests on conditional writes. On a bucket that ignored them, a late write of a shorter pack would lose segments |
| The leader uploads, and the others list the bucket | A store that has moved fewer than the leader can be left with segments that no pack begins with, as after a restore |
| **Each store by itself, with bounds that follow from the log** | Chosen. Each pack is read back once by each store, and is now and then uploaded twice. No command, table or rule of recovery changed, so the model checker needed no new states |

## What stays on a store

A file for each cold segment would be 330 million files. A file for each pack needs a list of packs to find a number in, and the stores would have to agree on it. So stubs are filed by the hundred, and a number gives its path.

A stub has no offset. That costs a second call for each read, and lets any store thin a pack without telling the others. The alternative was a new name for each version of a pack, and a way to know when nobody points to the old one.

## Backups

A backup could have held stubs, and been as small as a store. But it promises all that was acknowledged, and it is the only defence against a bucket that is emptied by mistake. So it has every body, and a restore packs as it copies.
The price is that the first backup, and each store's restore, read all of history.

## Retention

The first proposal left only a stub of an expired segment, and deleted its pack. Then every reader of the log would have had to know of gaps. A body that can lose parts and keep its hash needed none of that. It leaves 32 bytes a row in the bucket for good.

## What went wrong

- A gateway loads one segment at a time for each tenant, and the stores' client retried until its time ran out. So one old read, with the bucket down, would have held up that tenant's new results. Such a read now fails as soon as every store has failed it.
- A checkpoint needed the last 31 segments whole, so a gateway that restarted during an outage could have signed nothing. The log now reads only headings.
- `audit` takes a segment that reachable stores don't give to be withheld. An outage of the bucket would have been an accusation. It now has its own error, and gives no verdict.
- A store had one line of detail, and a lost model hid the bucket's trouble.
- The checker first missed the planted bug that skips the reading back, as a broken promise of retrieval. The stores reported the loss, but its eight samples were all of later results. The fault now restarts the gateways and reads at once.

## What checked it

`pack-not-read-back` and `cold-ids-forgotten` are caught. One run with `--hot 2s`, on three stores, played 42 faults, among them restores, a go-on, power cuts, flipped bits and both faults of the bucket. It verified 8,391 receipts, and no promise was broken.
A second, on five stores, played 38 with erasures and failing disks, and also broke none. Stores copied an index 20 times in it. No real S3 was tried, only SeaweedFS.
