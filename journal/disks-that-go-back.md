# Disks that go back, and are put back

**The problem.** Recovery chose the best log by Raft's order. That is right while a majority of the disks are current. Once most have gone back, the stores commit in a higher term
on top of the old state, and that log beats every newer disk for good. [STO1](bugs/fixed/STO1-putting-the-newer-disks-back-lost-accepted-work.md) and LED2 lost accepted work so, on disks that had it.

## Options

| Option | Why not, or why |
|---|---|
| Put the gateway's mark in the Stop, and count stopped logs as empty if some log reaches the mark | The reports' proposal. It misses a rollback that no gateway has noticed yet, and a store that left the wrong history just before its Stop. It also drops whatever the stopped history had promised, unasked |
| Prefer the log with more promises | A count does not say which. Stores that have gone back count on from where they were |
| Name a state by the position of its last promise | Stores that have gone back use terms again |
| Compare the states' contents, as a restore does | Exact, but it reads the archives, and each recovery would carry every open request |
| A hash chain of the promises | A state could name itself, but could not tell whether it had passed through another's name without keeping every link |
| **A count, and a random branch for each restart** | Chosen. Histories part only at a restart, so a state needs one number for each branch in which it promised anything |

The reports also proposed to set aside any state that knows more than its replacement. We refuse to replace it instead. A folder that is set aside holds inputs and keys that no erasure reaches,
and somebody must know to put it back. A log's uncommitted tail is not set aside either, since every crash of a leader leaves one.

The gateways' marks now carry the branch too. That made the comparison of the archives' heads idle, and closed a hole: stores that had gone back, and had then made as many *other* acceptances, passed for sound.

## The argument

[`rollback.go`](../internal/storage/store/builtin/recovery/rollback.go) has the rules. These are the steps that a reader should check.

1. **A point names one history.** Two logs can hold different committed entries only after a majority have stopped voting and come back with less. No store proposes a client's command until it has committed a
   Barrier with a fresh random branch, and a migration ends with one. So the first promise after the parting is in a branch that the other history lacks. The exception is what a store commits again before its Barrier, from an archive or its copy of the keyring. Those were promises of the other history already.
2. **The new rules do nothing while most disks are current.** A proven point was committed. The best log then has every commit, so it has the point, and rule 1 applies. Voters with a quorum have it too, so nobody stops them.
   A Stop exists only after a rollback. So the older models, which assume a current majority, still cover all that happens under that assumption.
3. **An overruling loses no promise of either side.** The chosen log has every proven point, and the last point of the log that Raft prefers, applied or not. That log has all that its own history committed.
4. **An overruled log does not come back.** Every store takes part, so none is voting. Each that starts has first copied the chosen log with its tail, and the rest can only join. If the recovery is cut short, the next finds the same proof.
   Once the chosen log has the higher term, nothing is overruled. So any store whose last restart is not the best log's copies that log ([FXS2](bugs/fixed/FXS2-a-newer-disk-that-was-put-back-never-settled.md)).
   A forced recovery may leave stores out, since those are then of an older incarnation. An old disk with a refuted Stop counts as empty.
5. **No other step replaces an applied promise.** Raft overwrites only what a store has not applied. A store replaces its state in a join, in catching up, and when its digest differs. Before each it asks the leader whether that has its last point.
   If the leader does not answer, a join waits, and a state with another digest is set aside as damaged. A catch-up goes on, since a leader that has yet to settle may need that follower for its quorum.

Our first version took any store's word. An old test then failed, in which a state has one false promise, as after an error of the memory: that state overruled the sound ones, and all copied it.
So a store's word counts only against a log that has had another restart, or ends in another term. A rollback always leaves one of those. A false state can still win if its store goes down
before the digests catch it, and the others then restart a store or elect a leader, and promise nothing more.

**What is left.** A promise that no store on hand has applied can't be told from an uncommitted entry until a gateway shows its mark. If its last copy joins the wrong history first, it is gone.
That takes a rollback of a majority, and a loss of power or a crash in the milliseconds before the promise was applied on that store.
And an old disk may end in an entry that was never committed, where the lost history has another. Stores that go back then commit that entry in the old branch, so both promises have one point. No client was told of the first.

## The model

`rollback_test.go` runs the real `Recovery` on three and four stores. Any set of disks may be swapped for old ones and put back. Any majority may commit while the other links are cut, and a recovery may be cut off after one start.
Five flaws each leave one rule out, and the search finds a loss for each. With Raft's order alone it finds STO1 in seven steps. Three stores take 317,228 states. `-deep` adds three budgets of 21 million states, two of them with four stores, and passed.
The model takes each commit and each recovery as one step, and gives each promise a branch of its own. `TestAStateHasJustThePointsThatItHasPassed` checks the real branches.
The model was written after the rules, and not before them.
