# Incarnations, backup and restore

**The problem.** An independent review of a running cluster found three faults.

- After `store go-on`, the store that had been left out was refused, but only in memory. At the next full restart its longer
  archive won the round, the two good stores declared themselves diverged, and a result's bytes changed.
- The documented backup was a snapshot of one store's volume. Two of three snapshots that were taken just after a pause had a
  replicated state ahead of the archive, and the restored cluster waited for good for a segment that no longer existed.
- etcd's cluster ID was a hash of `ca.pem`, so adding a second certificate authority split the cluster.

The first and third have one cause: nothing on disk said which cluster, or which history of it, the disk belonged to.
We wrote a test for each fault, and saw each fail on the old code. A fourth test showed a relative: a store that had been
left out, and could reach no other store, gave a gateway an outcome that had been undone.

**Options for the store that returns.**

1. *Keep the refusal on disk, and check ancestry in a round.* Not built. A store that returns during a full stop has never been
   refused, and ancestry says only that two chains differ, not which the operator chose.
2. *Name each history.* Chosen. A restore or go-on begins an incarnation, and a log or archive of another one counts as empty.
   The recovery rule already copes with empty stores, so the store that returns needs no new path but the setting aside of its segments.

**Who names the incarnation of a restore.** `restore` runs on each host alone, and all must agree. Deriving the name from the backup
gives two histories one name when a backup is restored twice. Taking the counter from each host's old data gives different
counters when one disk was wiped. So `restore` only marks a store as restored, and the first round draws the value.

**The order within a round.** Our first sketch had each chosen store enter the incarnation as it started, with the best log last.
A round that was cut short would then leave a worse log alone in the newest incarnation, and a second go-on would lose what the first
would have kept. So the best log enters first, in a step of its own, and the others copy it.

**A store that starts alone.** At first only gateways held off the store that was left out, by remembering the newest incarnation. The checker
then stopped everything after a go-on, and started that store and the gateways first. They served the abandoned outcomes. Now a store that has
just started must hear from a majority before it answers. The price is that one store, restarted alone, no longer serves old results.

**A counter that everyone has forgotten.** Two go-ons from old disks can take no notice of each other, and then the store that is
left out is not the older one. So the operator's folder remembers the last counter.

**The gap in a stopped store.** A test had once found a stopped store with segment 154 and without 153, and was changed to excuse that
(b9af88a). The store fetched sixteen segments at once and put each in place as it came. That was harmless to a store with peers, but not to
a copy of it, and `fsck` rightly called it damage. Now segments are staged as they come and put in place in order, and the excuse is gone. A new test stops
a store again and again while it catches up. On the old code it found a gap in 3 runs of 3.

**A state that is ahead of every archive** can still reach `go-on`, from a surviving disk. An incarnation's first write now looks for the
segments and chunks that the state names, and gives up those that a majority of the stores say that they lack.

**The model** now has archives, incarnations, go-on and restore. Six budgets, of 1,129 to 501,888 states, are explored in full, each also with
one rule left out. Without incarnations, or going on from the longest archive of any incarnation, it finds the review's fault again.
It also fails without the setting aside, and when Raft's messages may pass between incarnations.
