# A backup is what a restore reads

## The problem

Independent tests found a dozen ways for `backup` to exit 0 while a restore would lose confirmed results, or for one bad object to stop all later backups.
They had one root: the writer believed its own memory, and each command had its own idea of a whole backup.

Now a run ends by opening the bucket as a restore would, and judging what it finds with the function that `fsck` and `restore` call ([judge.go](../internal/storage/store/history/judge.go)).

## Which manifest is the latest

| Option | |
|---|---|
| The bucket's last date, as before | A run that stalls, or a clock that is set back, hides a later backup |
| A lock between writers | It does nothing for the clock, and a writer that stalls outlasts it |
| The highest serial number, or the latest `Taken` | Two writers count alike, and have two clocks |
| Incarnation, term and index | The index falls, with nothing lost, when storage goes back to a copy from an idle hour. Later backups would then lose to an earlier one |
| **The head and the count of promises, and then those three** | A writer already refuses a ledger in which either of the first two has fallen |

A follower keeps 150,000 manifests, so not all can be read. The position could have gone into each name, but 0.3.0 would then have passed over the new manifests, and restored an older one, where it should refuse.
So 32 are read: the last 16 by date, and the 16 highest at which some writer's line of serial numbers ends. The first set has the latest if the clock is right, and the second whatever the clock did.
This is no proof. Both can miss if the clock was ahead for over 16 manifests while three writers overlapped.

## How much of a bucket to read

Ten years are about 10 million packs, 850 GB of stubs and tens of TB of segments. These costs are on paper.

| Option | |
|---|---|
| Read everything | Days, and thousands of dollars outside the bucket's cloud |
| Read the stubs, and look for each pack | As long as a restore, and 850 GB in each run |
| **Keep 8 bytes for each pack beside its hundred, look for all in listings, and read a GiB** | 11,000 calls, 16 at a time. A run's sweep already made those listings, one after another |

So a lost object is always found, and a damaged one at once if the backup is under a GiB. In a larger one each check begins at a random place. `fsck --all-packs` and `backup --reread` read everything.
The first update of a backup of 0.3.0 reads all its stubs once, to write the 8 bytes. A restore of one that has had no such update reads its stubs twice.

A follower checks beside its updates, so that new results never wait. It paces the checks to 100 kB a second, which is one in about three hours once the backup has a GiB.
A restore goes on if a pack is listed and the bucket does not give it, since the stores can wait for that. `backup` and `fsck` exit 3.

With 10 million results, in a bucket of 199 MB that the check reads whole, `restore` of three stores took 1.4 to 2.0 s, against 0.8 s without the check. That is three runs each of `TestTimeTheComeback`, on four cores of a busy machine.

An update of a folder already reads all of it. It gives Judge what it has seen, and so reads nothing twice.

## What a restore does without

| The backup has lost | A restore |
|---|---|
| Its index | Goes on, and the stores build one |
| A pack, a model's blob, a job's piece, or its last manifest to damage | Needs `--accept-loss` |
| Its ledger, a page, some stubs, or the keyring | Refuses. An earlier `--as-of` may have them |

An update makes all of these again from the cluster, and a folder's damaged manifest too.

## The test

`TestEveryBackupThatExitsZeroCanBeRestored` overlaps the runs, moves the clock, strikes an object, and replaces the folder's copy, on real processes. Half of its histories begin with 0.3.0. After each exit 0 it restores, and has `fsck` read all.
The new tests of these bugs were seen to fail with their fixes taken out again, several at a time. They can't be built against 0.3.0.

## What is left

- A manifest that vanishes after its run has ended leaves no trace, so a restore takes the one before.
- Stubs could be made again from their packs, and a lost list of blobs from a listing. Only an update mends those now, so it needs the cluster.
- A folder with one damaged segment can't be restored at all.
- An update that finds a pack damaged, and whose cluster has lost the same segments, keeps only their remains. Some of that pack's segments might still have been read.
- Only SeaweedFS and mocks were run.
