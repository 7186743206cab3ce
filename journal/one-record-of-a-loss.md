# One record of a loss

## The problem

A blob with no copy had no final state, and each reader had its own answer. Retention had a cached number that a go-on set. A job needed a go-on on a healthy cluster, which began a new incarnation and logged nothing.
The status and `fsck` complained for good (GX2), a lost header stopped every backup (UO8), and an only store had to give up every later result too (S10). An auditor could not tell a loss from a segment that was withheld.

[`store/losses.go`](../internal/storage/store/losses.go) has the rules that replaced those.

## Where the record is

| Option | |
|---|---|
| Only the notice | Each reader would search the log for it |
| A cached value, as retention had | It is lost with the ledger, and a backup's `fsck`, a stopped store's and an audit of a folder have no ledger |
| A new table of the ledger | The same, and each kind of storage, the backup and both go-ons would gain a case |
| **The keyring, beside the erasures** | Every archive, bucket and backup has a copy already, and it names the notices for auditors |

The keyring lists ranges, since a bucket may lose millions of segments. A go-on may undo a notice and free its segments' numbers, so the list has the notice's hash, and a go-on drops a list whose notice is gone.
Each run logs all the losses again. So one segment explains them all, even after the last notice is itself lost.

## A segment with no header

Every later root of the transparency log needs the lost segment's entry, and the chain needs its parent. Both are in the header.

| Option | |
|---|---|
| Make a header up | The log would fork within an incarnation. An old disk could then bring the real header back, and gateways would sign two roots |
| The header in the index | S10 is the loss of a file and the index |
| A whole stub beside each file | No ID would ever be freed. But it is a third copy of every ID, which expiry would have to reach |
| **A second copy of the header alone** | About 400 bytes a segment, in a file for each hundred or a table. It is believed only by its hash, so it needs no sync |

On PostgreSQL that copy makes a lost header no loss at all, since the body is still there. On a store it leads past a missing file, which ended the first half of S10 with no operator.
If that copy is lost too, the command refuses, and only a restore or a go-on is left.

## The IDs

They come from the stub, the index of any store, the state's last 32 segments, or the database. Only if all are gone are they freed, and the notice says so.
On PostgreSQL the remains go to the bucket too, or a go-on from an older database would stop at the gap. They have the records of the jobs with lines in the segment, which the go-on takes as it does an expiry's survivors.

## A job's piece

The go-on gave up the whole job, with the pieces that still had copies. The command waits until only lost pieces are left. A scheduler may have read a piece before it was lost, so a late line of such a job is passed over, and does not spoil its segment.

## What went wrong

- A store that had lost its index too could not join before the gap was closed, and the search asked it for its state. The histories found that on their first run. The calls now need no vote.
- A bucket that lacks the last segment's body seems to be behind the database, which then serves nobody, and could not log the notice. The command first gives that segment an empty body, as a restore does.
- Giving up a job decides its lines with no new segment, so a segment that was built before could still give one a result. A second reading found that. The command now voids the segments on their way.
- An only store kept each new segment staged while an earlier one was damaged, so it could not read the notice back.

## What is left

[A later page](gone-is-one-state.md) cures the second and the fourth of these, and [a paged search](bugs/fixed/KNO25-giving-up-timed-out-on-a-large-index.md) the first.

- A segment with no stub costs a pass over each store's index, within one call of a minute. So past some hundred million IDs the command would time out, if every store has lost a file that is not yet cold.
- Such a segment's counts are gone. They stay in the usage until an index is rebuilt.
- The command can't see backups. It only warns if the last one is later than the segment.
- A gateway answers 503 for up to 10 s more, until it reads the keyring again.
- A model's lost file is not a loss of this kind, since publishing it again mends it.
