# Four or six stores

## The problem

While a region was silent, one slow reboot stopped all work until an operator acted ([S4](bugs/S4-no-card-without-a-quorum.md)). So did one missing store after a full stop (KN38).
[Pacts](pacts.md) bridge a restart only if it comes after the pact and takes under 25 s. No rule can do better with three or five: the restarted store and the absent ones are a majority, and its disk may be old.
To go on with some stores absent while some disks may be old takes **2 × absent + old + 1** stores. Six outlast two absent and one old, and fit three regions.

[The design page](../docs/design/recovery.md) has the result, and [`even.go`](../internal/storage/store/builtin/recovery/even.go) the argument.

## What a prototype lost

A first version of 112 lines only let a recovery leave stores out. A restarted store kept its own log, with a **floor** in memory: it voted for no log that ended before the best.
That passed 40,000 random schedules of the model. A second reading then found four faults by argument.

| | Fault | Cure |
|---|---|---|
| A | Two stores vote for a candidate in a high term, and forget it. The candidate later overwrites a commit | Each recovery starts in the next epoch of 2³² terms |
| B | A disk goes back under its running store. One recovery refuses, and the retry passes | A memory that has failed one check stays lost |
| C | The best log's store dies just after the recovery. No log reaches the floor, so nobody leads | No floor: see below |
| D | A go-on moves one store and is cut short. The others commit in the old incarnation, which that store's return undoes | A majority write down the intent first |

## The options

| For | Option | Verdict |
|---|---|---|
| A forgetful voter | The floor, and another recovery when a voting majority stays leaderless | Not built. The floor must survive a catch-up, and a second mechanism watches the first |
| | **Copy the best log whole, with its unapplied tail** | Built, in 50 lines. Every voter is then an ordinary member of Raft, and remembers from its first vote. It costs a copy of the state, as every join does |
| The epoch | Write it into the log's database at Confirm | Not built. A store with no log has no database, and a join replaces the database |
| | **One small file, `intent`, with the term and the incarnation** | Built. It cures D too |
| Which recoveries | Keep the old rules when all six answer | Unsafe. Such a recovery starts two old logs and is cut short, a second leaves those two out, and they then make a majority with two that lag. So all of an even cluster's recoveries follow one rule |
| Whom to start | Every store that takes part | An empty disk would hold all work up. The stores that remember start, and only as many others as make a majority |

Four more rules came from argument, and have tests but no part in the model.

- **A new successor can't make up a majority.** Its old machine may still run, and remembers. With the two that never heard of the replacement, and one whose folder went back, it would fork the history. At first any empty successor counted as new, so a store that had once been replaced could never again be wiped beside a lost region. Now it is enough that some process has seen it vote.
- **A disk that returns errors does not count.** It hides its term, and is not among the impaired.
- **An incarnation's first start needs every store**, or a go-on. The absent store may be the one with the backup.
- **`store replace` refuses half of the stores**, where it refused only most.

Chains, filed jobs and `give-up` needed no rule. A segment is on four disks before its Commit is proposed, so the tail that a store copies names nothing that the four who are left lack. Filed jobs are in segments, and `give-up` asks every store.

## The searches

The model runs the real code of recoveries. Six stores have too many schedules to search call by call, so there a recovery is one step that may stop before any Start, and worlds that differ only in the stores' numbers count once. Each budget is searched to its end, first with a planted bug.

| Stores | Budget | Planted bug | States without it |
|---|---|---|---|
| 4 | A go-on at any time, a recovery, an election and a write | D | 1,660,850 |
| 4 | A go-on that overtakes a recovery, and another recovery | D | 3,736,725 |
| 4 | A crash, a loss, a join, a recovery, an election and a write | | 12,115,725 |
| 6 | Two losses, two recoveries, an election and a write | No copy of the best log | 2,982,504 |
| 6 | The same, and a disk that goes back under its store | B | 33,830,858 |
| 6 | Two elections, two empty disks, two whole recoveries and a write | A | 3,754,368 |
| 6 | After a recovery that was cut short: two elections, two losses, a recovery and a write | | 1,695,951 |

Every planted bug lost an entry, from a healthy cluster or from two given steps. With A's budget and every kind of loss the search had not ended after 23 core-minutes and 2 GB, and had not found the bug either. So that is not searched.
The coarse searches have no joins. 1.2 million random schedules went call by call, with joins and go-ons, and lost nothing. In the 600,000 without a go-on every cluster also recovered, and so did a random part of it, if that was enough.

**Wrong guesses.** Three planted bugs lost nothing.

- Four stores don't need the best log's tail within one loss: 12.2 million states. Two majorities of four outlast one forgetful voter by themselves.
- An intent may replace an earlier one, because every recovery calls the stores in one order. We still keep the greater, so that nothing rests on that.
- The epoch need not be in the intent, in 1.6 million states, because a recovery starts only as many forgetful stores as make a majority. We keep it, since the argument is then five lines.

## Real stores

With a zone cut off, another store was killed at the same instant and came back after 40 s. Work went on 3.4 s after its start with its own disk, 4.3 s with an old one and 6.1 s with an empty one.
Under load that took 5.0 to 7.6 s, on four busy cores. A survey waits 2 s for a silent store, and so does the search for lost files. The archives were small, and an empty disk holds work up until it has copied them.

| Check, on six stores | Seed | Faults | Accepted | Verdict |
|---|---|---|---|---|
| The checker: every fault and six drills, with loss of power, and not timed | 61 | 66 | 6,584 | Held |
| Its planted bugs `any-majority-recovers` and `six-wait-for-all` | | | | Caught |
| `recorder.py --power` | 616 | 54 | 12,019 | Held |
| `overlap.py --jobs 0.5` | 626 | 110 | 2,849 | Held |
| `together.py`, with a cold tier | 636 | 89 | 1,973, and 51 jobs | Held |
| `edges.py reboot` | | 3 | 103 | Held |
| `test/histories`, of 10 steps | 9, and 601 to 604 | | | Held |
| The same, on four stores | 401, 402 | | | Held |

Two second readings found no loss. **So three zones now get six stores**, unless two would share a host: that host's reboot is two restarts at once.

## The price

These are lone in-line calls, three a second, with 50 ms between all regions. Runs alternated, with every node on the same four cores of a crowded host.

| Data on | Stores | p99 in three runs, s | Record, ms | Store, ms |
|---|---|---|---|---|
| One disk | 3 | 0.87, 0.90, 0.93 | 72 to 74 | 127 to 135 |
| | 6 | 1.06, 1.09, 1.32 | 79 to 86 | 138 to 168 |
| Memory | 3 | 0.90, 0.86, 0.92 | 67 to 71 | 129 to 131 |
| | 6 | 0.85, 0.79, 1.08 | 74 to 87 | 129 to 137 |

Six make no more round trips, since a majority is the leader's region and the nearest other. On one shared disk they are slower, and without it about 10 ms are left, in recording. Stores with hosts of their own were not measured.
The stores took 0.65 cores in place of 0.38, and twice the bytes crossed between regions.

Six are worse than three in one case. With a zone away, a second zone's power cut restarts two stores, and the cluster waits. Three with a pact go on, if that store is back within 25 s.
