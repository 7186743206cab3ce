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

**In 0.3.0,** of two machines, the one with most of the stores was believed. If its clock was ahead, the log was dated in the future for good.

**In 0.3.1** a host that no other agrees with never wins against an earlier clock. The case "the one of two that has most stores" of `TestAHostHasOneVote` had demanded the opposite, and failed once it was turned round. This was not played on real processes.
The cost is that such a pair of machines also stops if the lesser one's clock is behind, until that is set.

**What is still open.** Of two machines, neither can tell whose clock is wrong: "A is right and B a day behind" gives the same readings as "B is right and A a day ahead". So no rule both goes on and dates rightly, without a third clock.
Work stops, or is dated by the earlier clock if that machine has most of the stores. No such date is before the log's last, and later outcomes are right once the clock is. `TestOneMachineGoesOnBesideAWrongClockOnTheOther` is marked as expected to fail.
