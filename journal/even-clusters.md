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
| 4 | A crash, a loss, a join, a recovery, an election and a write | | 12,115,725 |
| 6 | Two losses, two recoveries, an election and a write | No copy of the best log | 2,982,504 |
| 6 | After a commit and a loss: a disk goes back under its store, two recoveries and an election | B | 2,364,913 |

**Wrong guesses.** Three planted bugs lost nothing.

- Four stores don't need the best log's tail within one loss: 12.2 million states. Two majorities of four outlast one forgetful voter by themselves.
- An intent may replace an earlier one, because every recovery calls the stores in one order. We still keep the greater, so that nothing rests on that.
- The epoch need not be in the intent, in 1.6 million states, because a recovery starts only as many forgetful stores as make a majority. We keep it, since the argument is then five lines.
