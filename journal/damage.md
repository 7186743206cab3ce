# Damage: checksums beneath etcd's keys

This page is about the stores as they were on etcd, which [one state machine](state-machine.md) has since replaced. The checksums beneath etcd's keys went with it.

**The problem.** An independent review flipped one bit in one store's database. One tenant read another's receipt, accepted
requests became 404s, and restarts copied the bit to all three stores, while `status` said redundant. We repeated it with five
facts (a tenant, a token, the active version, an ID and an input), and each gave a wrong answer within three seconds.
[docs/design/storage.md](../docs/design/storage.md#invariants) describes what we built.

**Options.**

1. *A checksum in each value*, checked by the code that reads it. This was the plan, and it is not enough. A transaction compares
   revisions and values while it is applied, on every store, and only the proposer sees what it read. A store with a flipped
   active version skips a bundle that the others write, and then truthfully reports that it has no such request. Nor does a
   value's checksum cover its revisions, or a record that is gone. Not built.
2. *etcd's `HashKV`*, compared between stores. It reads the whole database, can be compared only between equal compactions, and
   finds damage after the wrong answer has been given. In a round of two stores it can't say which is right. Not built.
3. *Confirm every answer with a second store.* That is one more round trip on every call. Not built.
4. *Wrap the backend that etcd's keys are kept in.* `KV().Restore` takes any backend, so every read passes through our code, those
   of `Apply` included. The digest comes almost free, as a hash chain over the checksums. Chosen.

The price is more knowledge of etcd's insides. etcd swaps the backend when it takes a snapshot from the leader, and the only hook
there is a line that it logs; a test fails if that line changes. And we read bbolt's pages ourselves before bbolt does, since its
own check runs in a goroutine whose faults we can't recover from.

**Cost.** `BenchmarkLoad`, five stores at 5,000 requests a second, one run of each, side by side on a busy machine:

| | Core-ms a result | p99 of accepting | Peak memory |
|---|---|---|---|
| Before | 0.192 | 135 ms | 867 MiB |
| After | 0.204 | 138 ms | 898 MiB |

A scrub of a database of 120 MiB and its log took about 0.3 s. It reads files that are being written, so it believes only
damage that it sees three times running. In 695 scrubs under that load it saw none even once.

**What we got wrong.**

- We trusted etcd's log, since it has checksums. They cover a record's data and not its kind. One flipped bit turns a vote into an
  entry whose term is the candidate's ID, 14816473547432577975 in our test, and that log would have won any round. Flipping a bit in
  every byte of a small log found it at once.
- At first a store only asked the others for their digests. A drill in which one store's calls are held up, while it still gets
  the others', never became redundant. Now a question carries the asker's digest, and counts as an answer too.
- At first digests were compared only before a store reported or gave its state. A round then started a store on another
  cluster's database, whose checksums were sound, and it had a quorum. Now a store compares before it first answers.
- The drill of a damaged leader and a follower that lags passed with the check of snapshots taken out: the leader had found its
  own damage first. That check has a test of its own.

**Drills.** In 135 turns of damage to random files under load, no answer was wrong and the cluster was redundant again after each.
In 90 more, aimed at the headers of the database's pages, the same held, but in 35 of the 60 in which the store was running it
exited and had to be started again. bbolt can't be used after it has panicked.
