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

## What clients feel

Fifteen nodes ran as processes on five cores of a quiet machine, each in its own network namespace. The load was 300 live requests a second to two models of four layers of 512, at a target of 2 s.
That nearly filled the cores, so a backlog drained slowly. Each release had its own client. The figures are the worst wait in seconds: the median of three alternating runs, and their range.

| Fault | 0.2.1 | Now |
|---|---|---|
| None | 3.4 (3.4–6.0) | 3.7 (3.4–4.2) |
| Scheduler killed | 9.5 (8.5–18.7) | 5.6 (4.7–5.9) |
| Scheduler frozen | 8.7 (8.1–11.8) | 5.7 (5.0–6.5) |
| Leader killed | 4.4 (3.9–7.6) | 4.0 (4.0–4.1) |
| Leader frozen | 5.5 (5.0–7.4) | 4.0 (3.9–4.4) |
| Prover killed | 5.8 (4.0–7.6) | 3.5 (3.4–3.9) |
| Prover frozen | 3.8 (3.6–8.8) | 4.0 (3.9–4.3) |
| Sealer frozen | 5.1 (4.4–7.9) | 4.3 (4.2–4.6) |
| Gateway frozen | 10.1 (9.7–15.8) | 3.7 (3.6–3.8) |
| Gateway cut off from the other nodes | 7.5 (6.8–8.3) | 4.6 (4.3–4.8) |
| Zone killed, with the scheduler and the leader | 7.9 (7.3–10.1) | 6.1 (4.9–6.3) |
| Zone frozen | 9.4 (9.2–15.4) | 6.3 (5.4–6.9) |

No request failed or was refused. The host held up the first run of 0.2.1, which gave the top of each range. A lost zone still adds 2.5 s, where the aim was 2.

`make check-stalls` plays ten faults on in-line calls, at 100 a second. On six cores its p99 before the fault was 1.8 to 2.9 s, and not the 1 s that the limits assume.
In three runs, p99.9 was 2.6 to 3.4 s for a lost scheduler, 2.5 to 2.8 for the leader, 3.8 to 4.3 for a machine with both, 2.2 to 2.9 for a prover and 2.3 to 2.4 for a gateway.
A frozen sealer gave 2.5, 2.8 and 3.1 s, so **that drill missed its 3 s once**. Nothing was refused.

## Each change by itself

These runs had 100 requests a second to small models, where the worst wait with no fault was 2.0 to 2.4 s. Every build had the quick election and the held greeting, which ship together, and at most one other change.
The first two rows are from the table above, whose faults they alone affect.

| Change | Fault | Without | With |
|---|---|---|---|
| The client's probes and shares | Gateway frozen | 10.1 | 3.7 |
| The quick election | Scheduler frozen: the time until a successor is elected | 1.9 (1.6–2.0) | 0.6 (0.6–0.6) |
| Kept proofs and stacks | Scheduler frozen; two builds without | 3.6 (2.8–4.6) | 3.1 (2.8–3.3) |
| | Scheduler killed | 3.8 (3.3–4.6) | 2.7 (2.6–3.4) |
| Passing over a silent store | Leader frozen | 4.0 (3.9–4.2) | 2.9 (2.6–3.0) |
| Raft's early pre-vote | Leader frozen | 4.0 (3.9–4.2) | 3.9 (3.6–3.9) |
| | The same: the gap in acceptances | 1.5 (1.4–1.5) | 0.8 (0.8–0.8) |
| Suspecting provers | Prover frozen | 2.2 (2.0–2.4) | 2.1 (2.0–2.6) |
| Suspecting sealers | Sealer frozen | 2.2 (1.9–2.3) | 2.4 (2.3–2.4) |

The last two show no gain here. Short tasks get their copies about as soon by being late. They are kept for long tasks and for a new scheduler, which has no timings, but that gain was not measured.

## Outages, distance and noise

- Six pauses of all stores, of 7 s each and 1.5 s apart, ended no term, and none of 67 batches was sealed twice. Before, 24 of 62 were. Requests still waited up to 54 s, since the stores were away for 42 s of 51.
- At round trips of 200 ms, beside bursts of noise, a frozen machine caused one election of each kind, and there was no other. The stores had a leader 0.5 s after the first follower's suspicion. That run was overloaded, so its waits say nothing: the worst was 21 s, and 12% were refused.
- `make check-noise` ran for 16 minutes of its hour, on five cores: half at 100 requests a second and half at 5, with up to 29 spinning processes and 4 writers. No leader or prover was suspected, and there was no election. It has not run on PostgreSQL.

## Where a takeover's seconds go

At full size a lost region cost 1.4 s until an election and 2.0 s more until the takeover. The stores had a leader after 0.55 s. The rest is mostly Syncs in a row, by a reading of the code: from a follower in another region each is two round trips, or 0.14 s.
Listing 22,000 requests takes only 0.4 core-seconds (`BenchmarkTakeOver`). A term now logs its time for listing, reading and planning.

| Change | Should save |
|---|---|
| A ballot that would win by the store's own state is proposed at once | One Sync |
| A listing's later pages go out on the first page's Sync | One Sync, if there are several pages |
| A version's costs are read beside its manifest | One Sync |
| Jobs' lines get a quarter of an in-line target, and not half | Up to 0.25 s, at a peak |
| A standby that finds the scheduler silent has all provers call again, and expects only those | 0.27 s, when provers were lost too. In the logs the last of the others joined after 0.13 s, where the term had waited 0.4 |

None touches a limit of the failure detector. They were not measured at full size, and **the small drill is too noisy to show a gain**. That ran on four cores of a crowded host, where p99 before the fault was 0.9 to 3.9 s.

| Frozen, with delays: p99.9 in alternating runs, s | Before | After |
|---|---|---|
| A machine with both leaders | 5.3, 4.9, 3.9 | 3.0, 5.1, 5.9 |
| The scheduler | 3.5, 4.5, 3.5 | 5.0, 4.8, 5.9 |
| The scheduler, half an hour later, with later changes to convoys in both builds | 4.4, 5.2, 5.8, 4.5 | 3.8, 3.7, 3.5, 3.3 |

Six more runs of the new build, of both faults, gave 4.1 to 5.5 s. So the limit of 5 s is still missed there at times. The takeover itself ends 0.13 to 0.36 s after the election. The slow runs then make 8 to 12 stacks in 2 s, where four are usual:
new calls close small convoys beside the backlog, all nodes compete for the same cores, and a seal that overflows to another region takes a second or more.
Holding the new calls until the backlog was proved (2df9e01b) gained at most 0.07 s in 16 simulated takeovers, whose provers have cores of their own, and gave 4.2 to 8.2 s on the real cluster.

## Wrong guesses

- **That provers could go on serving a scheduler in doubt.** After 6 s without a lease the scheduler can't know who has been revoked, so it must turn all provers away. Hence the excuse.
- **That the later term always has the better claim.** A restore numbers terms afresh, so a scheduler of the old history that is cut off would have kept its provers for ever. A confirmed term outranks one in doubt.
- **That the first answer after a thaw times a round trip.** It raised the limit to 3 s, so a gateway that froze again within a minute held submissions for 3.3 s. An answer after a failed probe is no measurement now.
- **That a standby's own readings show how long a renewal takes.** A reading needs no fsync. The second reading saw that two schedulers with a broken link could then depose each other in turn. A holder must now have answered the standby once, so a broken link costs one takeover at most.
- **That a client's probes could linger for a second.** A test with a simulated clock found the goroutines, as a user's test for leaks would have. They end with the last call.
- **That promise 6's pact came after 30 s.** The surveys before and after that wait take up to 8 s. The wait became 22 s, and [then 20](promises-checked.md#after-quicker-elections-and-the-upgrade-with-one-stop).

## What is left

- A gateway that is cut off is passed over only after its lease of 1 s has ended.
- A scheduler that loses only the storage still answers its standby, so its replacement takes the old 2 s. So does a standby's that started after the scheduler stopped.
- Seals are not kept: a new scheduler has the kept stacks sealed again.
- Uploads, streams and an admin's calls still wait for the connection's pings, since a false suspicion would cost them too much.
