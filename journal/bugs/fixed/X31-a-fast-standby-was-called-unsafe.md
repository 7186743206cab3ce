# X31. A healthy database with a very fast standby was called unsafe

**How it showed.** An independent tester of the fix for X10 ran a primary and a standby in memory, on one core, for a role without `pg_read_all_stats`. Reads took up to 2.5 s, and 11 of 20 go-ons failed with "none was seen to wait for a standby". Nothing was lost, and it did not show on a real disk.

**Cause.** Such a role must see an empty commit wait after each transaction. The standby could answer each of them before the watching session had a core.

**Fix.** After a miss, the next watched commit carries a message of 32 KiB in the write-ahead log, and each further one twice as much, up to 8 MiB. The standby takes longer over each. What counts as evidence has not changed. In the tester's script all 20 go-ons then passed, and the slowest read took 0.26 s on cores that were busy with other tests.

Sending the empty commits in runs that double up to 64 was tried too. It writes far less to the log, and passed the tester's script. But with the primary on a disk and a standby that did not sync, on one busy core, eight go-ons took about 30 s with it and 7 s with the messages.

**Test.** `TestAStandbyThatAnswersAtOnceIsSeen`, in `internal/storage/store/external`.

**Cost.** A miss writes more to the log. While commits really do not wait, each refused transaction writes 16 MiB, and takes a second. A reader of the database's logical stream sees messages with the prefix `sliceproof`. A role with the grant pays nothing.
