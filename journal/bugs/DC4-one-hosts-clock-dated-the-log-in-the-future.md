# DC4. One host's clock dated the whole log in the future

An independent test of the core found it, on both kinds of storage.

**How it showed.** After a power cut the scheduler's host started first, with its clock 30 days ahead. It was elected, and stored a result with that date. The log's times never go back, so every later outcome had it too.
Listings and usage had the wrong day, nothing expired, and an audit through a gateway failed.

**Cause.** A node trusted its clock if most of the nodes that it had read agreed. The scheduler had read only the gateway on its own host, and did not read again for 5 s. On PostgreSQL those two also outvoted the database.

**Fix.** A host has one vote, however many nodes it has, and every node counts the same voters (`wallclock/vote.go`). So a scheduler no longer counts itself. A majority must include two gateways or two stores on different hosts, since addresses don't show which pods share a machine.
Any other majority, or a tie, needs most of the stores, or the database, or a lead of two among the schedulers and [the bucket](fixed/DC3-a-wrong-database-clock-and-a-lost-host-stopped-work.md).

**Rejected.** Demanding a reading of the storage from every node would stop a gateway from judging time without a quorum, and two nodes of one host would still outvote the database.

**Test.** `TestAHostHasOneVote`. `TestAnOnlyGatewayOutvotesItsDatabasesClock` now has a bucket with a right clock. Without one its scene can't be told from this bug's.

**Cost.** If only one gateway runs, it waits in two more cases: beside a wrong store and a lost one, of three; and beside one scheduler, if the database's clock is wrong and the bucket's too.
Two gateways or two stores on one machine, under different addresses, still count as two. A log that is already dated ahead stays so.

**What is still open.** Of two machines, neither can tell whose clock is wrong. The one with most of the stores is believed, and one with the database and the bucket stops the other.
No fix exists without a third clock. `TestOneMachineGoesOnBesideAWrongClockOnTheOther` is marked as expected to fail.
