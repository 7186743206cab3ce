# Served time: only age fails a request

**The problem.** A failure spends an ID, so it loses work. Release 0.1.0 failed a request at twice the deadline "with a prover that could take it and no progress", and at forty deadlines in any case.
Each fault that was found to trip that rule got a guard: three times for each request, a roster of provers to await, and a handover of both between schedulers. Two bugs remained. Honest provers that were slow
failed requests (T1b), and so did an outage of forty deadlines (T21). Nothing tells a slow prover from one that stalls, so no further guard could end the first.

**The rule.** A request fails at forty deadlines of *served time*, and for no other reason.

## Where the age is kept

| Option | Outcome |
|---|---|
| Each scheduler counts afresh | The simplest. Nothing ever fails while schedulers keep changing, so the scene `forty` fails |
| Wall-clock age, less a saved total of outages | Setting all clocks forward fails every request |
| Saved marks: "all that was accepted before T was open at served time S" | After the clocks are set back, a new request falls under an old mark. Marks by the stores' sequence numbers would be sound, but need a list to prune, and a new field in both stores' listings |
| The store stamps each request | Exact. But both stores take records that the gateway has already encoded, and would have to open them |
| **One counter in the leader's record; the gateway stamps the expiry from its grant** | Two optional fields, and no new call. Records of 0.1.0 decode as they are |

The stamp is the time of failure, and not of acceptance, so a shorter deadline after a restart fails nothing that was accepted under a longer one at once.

A backup has the stamps and not the counter. We first meant to raise the counter to the highest stamp, but one stale grant would then age every restored request by the whole lost period.
So a scheduler only limits each stamp to forty deadlines from its own start. A restored request therefore ends late, or not at all, if no scheduler after the restore ever lasts for forty deadlines. That was [fixed later](bugs/fixed/KN20-a-restored-request-might-never-end.md).

## A batch that can't be proved

Such a batch used to go after three minutes, and now stays for an hour. On two simulated provers it held up all 3,400 later requests for that hour ([F8](bugs/fixed/F8-one-stuck-batch-stopped-a-small-fleet.md)).
[`stuck.go`](../internal/role/scheduler/plan/workload/stuck.go) has the rule. These were wrong on the way:

- **Rest the batch, and then try it again for twice as long.** Each try takes the whole fleet, so the later tries make others late. Hence half of the room, all the time.
- **Busy while no *task* is done.** If only slices hang, new batches' forward passes keep being done. It must be batches.
- **Busy for all versions.** One broken version then shut the others out for an hour. Busy is for its version, and leaving the backlog goes by any version's proof.
- **Busy with no probe.** Nothing is admitted, so nothing ever shows that the provers work. A trial does.
- **Turns that only double.** After provers had hung for five deadlines, their work waited as long again. Spare room now gets a fresh try every half deadline, while the oldest attempts go on.
- **A prover of one slot** was full of repeats, so it never looked idle, no batch closed, and no repeat was asked to make way.

## What it costs

- A request that can't be proved is pending for an hour, not three minutes, and so are the others in its batch. Its version stays loaded meanwhile.
- With no prover at all, a request fails at forty deadlines, as before. After an outage it fails that much later.
- A stored open request is 17 bytes longer. No call is added, and the handover's writes, eight in a deadline while any request was late, are gone.
- On one simulated prover of one core, a stuck batch had 2 of 3,400 requests answered busy, before the trial had passed. The rest had a p99 of 9.9 s.

## Simulated worlds that had never been run

The bar was that no more may fail than before. **It is not met.** Nothing was tuned on these seeds.

| Worlds | Before | After |
|---|---|---|
| 1,000 from 710,000, and 250 with slow seals; after this rule | 1: 710054, with slow seals | 3: that one, 710265 and 710927 |
| 1,500 from 720,000; after [the sealers](roles.md) too | 1: 720489 | 3: that one, 720187 and 721173 |

Each of the four new failures refuses a light load or tenant, as in [K9](bugs/K9-worlds-were-late-or-refused-a-light-load.md). Three refuse 6 requests of 18,499, 1 of 428 and 6 of 2,873 in the flood; 710927 refuses in the calm.
Any change gives a seed other events, and six against two could be chance. No seed went the other way.

**All four are weaknesses that 0.1.0 has too.** One generator draws both a world's scenario (its faults and its tenants' rates) and its events (arrivals, and tasks' times). So under a changed planner a seed soon plays
another scenario, and the old code had never met these four. We recorded each failing run's scenario, and replayed it on both planners with other events. The last column has `headroom.survivable` switched off.

| World | Fails on 0.1.0 | Fails now | Without the slack for the fastest prover's loss |
|---|---|---|---|
| 710265 | 77 of 120 | 65 of 120 | 3 of 24 |
| 710927 | 21 of 24 | 22 of 24 | 0 of 24 |
| 720187 | 2 of 60 | 1 of 60 | not run |
| 721173 | 81 of 120 | 70 of 120 | 0 of 24 |

One replay of 710265 on 0.1.0 took a different number of draws, so its scenario was not quite the same. We also printed the planner's state once a second while a tenant was refused. No version was stalled, and no batch was stuck at the light refusals that we read.

- **710265 and 721173** are as 42049 in K9. The slack of [C10](bugs/C10-no-slack-for-the-fastest-prover.md) holds the flooder to a backlog of 12 or 13 s. The light tenant then holds over half as much, so it counts as a second heavy one, and the reserve shrinks from 17 s to 4.
- **710927** meets the same slack with no flood. The fleet would keep a sixth of its capacity without its fastest prover, which allows a backlog of about 11 s, and the calm load reaches that.
- **720187** has fifty versions. The backlog was 18 s, of which the heaviest tenant held under 5. A light one held 1 s, enough for its part of the reserve to exceed the headroom. We did not trace it further.

We changed nothing. Without that slack accepted requests are late when the prover is lost, and busy is the lesser harm.

This clears the changes of these four failures, but does not show that the rate over all worlds is the same. Comparing that needs a generator for the scenario alone, and thousands of worlds on both planners. We began such a run, and stopped it before its first hundred had ended.
