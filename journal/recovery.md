# Recovery: keep the members, and copy the state

The rules chosen here, to join after a barrier or be chosen in a round, still hold. What the page says of etcd describes a design that has since been [replaced](state-machine.md).

**The problem.** A store that restarts can't tell a crash from an old copy of its disk, and Raft with a forgetful voter
loses acknowledged writes. [docs/design/storage.md](../docs/design/storage.md) has the protocol that we chose, and its argument.

**Options.**

1. *Leave, rejoin as a learner, be promoted*: our first plan, and etcd's own way. Not built. On paper it has the
   most corners. While a member is out the quorum is smaller, a power cut can fall between any two of three changes of
   membership, and an old disk brings back an old list of voters, so a restart must first decide whose list counts.
2. *A new etcd cluster for each recovery*, from the best member's data. Not built: every restart would interrupt service,
   and it is `force-new-cluster` by another name.
3. *Fixed members; a restarted one is given a state that covers all that it could have promised.* This is the recovery of
   Viewstamped Replication, with a committed entry as the barrier. Chosen. It needs us to write etcd's log and database
   from outside, about 100 lines, as etcd's own restore tool does. That is the price: those formats are not a public
   interface, so an upgrade of etcd must pass the drills. In return a rejoin is one rename, two stores can rejoin at
   once, and founding a cluster is the same code as restarting one.

A restart always copies etcd's database, even after a clean stop, since the note of a clean stop could be from an old disk
too. The database was 64 MiB at the peak. With little open work a store was caught up in 0.02 to 0.2 s.

**The model.** `internal/storage/store/recovery` explores every schedule of a small Raft under the real code of tickets and rounds:
nine budgets of faults, from 131,428 to 13,771,430 states, 31 million in all. Each is run again with one rule left out, and
must then lose an entry. The protocol as designed lost none. Three of its rules were not in our first sketch. We found
the need for them by argument, and the model confirms it:

- *Confirm.* Reports gathered one by one are not one round. A store can report, rejoin, and commit with a peer that then
  loses its disk.
- *A join claims the gate.* Otherwise a store with a copy from before the round starts beside the bare majority, and
  outvotes the best log.
- *Raise the term.* A disk restored twice can bring back an entry from a term that has since been used again. The budget
  for this had not finished after eight minutes and 3 GB, so it is a scripted story.

A wrong guess: that two overlapping rounds alone, with no join, would show the need for *Confirm*. Within the budget that
we could explore they don't.

**What the drills found.**

- *A replaced store woke up and went on acknowledging.* We refused its certificate on new calls, but Raft's streams last
  for good, and it had been paused for less than their time-out. Its successor died with "tocommit is out of range", which
  is etcd noticing two machines under one name. Now open streams are cut, and each store stops sending to the old address
  before it answers the command.
- *Retries fed on themselves.* Under the race detector on an overloaded machine, 12 MB of requests became 1.1 GB of Raft
  log and never got an answer: every retry proposed them again. Now a request that the store has already applied is only
  read, and a store proposes at most four groups at once, after applying its backlog. The same test then passed in 17 s.
- *A disk with no byte left* made stores exit again and again, as the independent checker showed. Nothing was lost, but
  nothing could be read. Hence the ballast file.

200 random faults on three stores and 200 on five, under load, lost nothing.
