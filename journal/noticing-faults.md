# Noticing faults sooner, and keeping work across terms

## The problem

In 0.2.1 no fault lost or changed a result, but clients felt most of them. Each part had a fixed limit of its own:

| Fault | Where the time went |
|---|---|
| A gateway freezes | The connection's pings took 2 + 4 s. The stuck submissions meanwhile took all 256 places of the client, so the healthy gateways got nothing either |
| The scheduler stops | Six missed readings, 1.8 s. Provers stayed with a frozen one for up to 2.5 s. Then the stacks were proved again from their first task, since provers dropped a batch's proofs before its results were stored |
| The stores' leader stops | Raft's election, 1 to 2 s, and up to 2 s before a call tried another store |
| A prover freezes | It got new tasks for 2 s, and each peer waited 2 s for its boundaries |
| The storage is away for over 6 s | The scheduler resigned, and dropped every seal ([KN27](bugs/fixed/KN27-late-results-on-postgresql-under-faults.md)) |

[The design page](../docs/design/failures.md) has the result.

## The options

| For | Option | Verdict |
|---|---|---|
| The limit | A fixed 0.5 s, as in the prototype | Right on one site. At a round trip of 200 ms one lost packet exceeds it. Not built |
| | An accrual detector, with a mean and a variance | Delays on a busy machine have a long tail, which a variance understates. Not built |
| | **0.4 s and three times the slowest recent delay** | Built. The observer's own late beats count, so a busy machine raises its limits before a peer is late |
| Raft | Ticks of 40 ms, as in the prototype | They also make a leader step down after 0.4 s without answers, and can't follow a round trip. Not built |
| | **`ForgetLeader` and an early pre-vote** | Built. The ticks stay, and the pre-vote is the second observer for nothing |
| A new term | Provers time their polls out | With a quick election this is worse than 0.2.1: the prototype's worst wait went from 5.5 s to 6.1–10.1, with 40 busy answers, since the warm-up ended before any prover came |
| | **The greeting is held, and answered when the term changes** | Built. It adds no call |
| An outage | Stop the planner's ticks, and resume them 2 s later | With outages 1.5 s apart no batch would ever close. Not built |
| | **Keep ticking, and excuse the provers** | Built |

## Wrong guesses

- **That provers could go on serving a scheduler in doubt.** After 6 s without a lease the scheduler can't know who has been revoked, so it must turn all provers away. Hence the excuse.
- **That the later term always has the better claim.** A restore numbers terms afresh, so a scheduler of the old history that is cut off would have kept its provers for ever. A confirmed term outranks one in doubt.
- **That the first answer after a thaw times a round trip.** It raised the limit to 3 s, so a gateway that froze again within a minute held submissions for 3.3 s. An answer after a failed probe is no measurement now.
- **That a standby's own readings show how long a renewal takes.** A reading needs no fsync. The second reading saw that two schedulers with a broken link could then depose each other in turn. A holder must now have answered the standby once, so a broken link costs one takeover at most.
- **That a client's probes could linger for a second.** A test with a simulated clock found the goroutines, as a user's test for leaks would have. They end with the last call.
- **That promise 6's pact came after 30 s.** The surveys before and after that wait take up to 8 s. The wait is 22 s now.

## What is left

- A gateway that is cut off is passed over only after its lease of 1 s has ended.
- A scheduler that loses only the storage still answers its standby, so its replacement takes the old 2 s. So does a standby's that started after the scheduler stopped.
- Seals are not kept: a new scheduler has the kept stacks sealed again.
- Uploads, streams and an admin's calls still wait for the connection's pings, since a false suspicion would cost them too much.
