# K9: some simulated worlds were late with no fault, or refused a light load

**Who found it.** The project's own simulations, and an independent review of 09d26a3 that ran 2,000 more seeds.

**How it showed.** World 2998 had 4% of its requests late, with nothing lost or slowed. Eleven others refused a light tenant, or a light load.

| Worlds | Cause | Fix |
|---|---|---|
| 2998 | A trial of half a deadline's work began on a full cluster. Older requests are batched only as the provers come to need them, so its long tasks took the slots between their batches | A trial gets no task while an older request is past the target and in no batch |
| 10545, 11243 | A dozen versions' fixed costs filled the heaviest tenant's limit | That of [W1](fixed/W1-many-versions-counted-as-a-flood.md) |
| 3227, 10230 | The light tenant's version was idle for 15 s, and fell to the end of the list of loads. Only slow provers then held it, and its requests were priced by their speed | Idle versions are listed by when they were last asked for |
| 2697 | The light tenant's version had a long tail, and twice that did not fit behind the flood | The extra of [P8](P8-a-short-deadline-left-no-reserve.md) |
| 497 | One batch of one version was forecast at a third of the deadline, and a gateway counted its opening again just after it had closed. We did not find why the forecast was so high | None for the double count. The extra covers the tenants who were refused |
| 370, 1953, 2522, 3499 | The provers deliver about half of what the world takes for their capacity, and the planner's forecast is right. Their tasks are hardly longer than their messages, and run one at a time. So the "light" load is nearly a full one | None. We left the test as strict as it was |

All these seeds pass now. But any change to the planner gives a seed other events, so that shows little, and the last two rows pass by chance. World 2220 had stopped failing before we could trace it.

**Tests.** `TestATrialDoesNotOvertakeAFullQueue`, `TestSmallProversKeepTheVersionsThatWereLastAskedFor` and `TestAWorldWithNoFaultIsOnTime`, in `internal/role/scheduler/plan`.

**Seeds that had never been run.** Nothing was changed because of these runs.

| Worlds 31,000 to 32,999 | Late with no fault | Refuse a light load or tenant |
|---|---|---|
| Before, at dfa11fa | 2: 32307 and 32732 | 1: 31409, with 28% refused in the calm |
| With these fixes, and those of K8, W1, C10, K10 and P8 | none | 1: 32341, with 5 of a tenant's 666 refused in the flood |

That is too few failures to tell the two apart. `make check-worlds` now runs 31,000 to 31,999. If a change makes one of them fail, look for the cause, and never tune a margin on it.

Of the worlds 31,000 to 31,249 with a second added to each seal, two fail. World 31218 refuses 0.4% of a light tenant's requests in a very uneven fleet, and 31240 is late after the loss of four fifths of its capacity ([C10](C10-no-slack-for-the-fastest-prover.md)).

After the fixes of P17, P18, T1 and C42, 4 of about 2,000 new worlds from 42,000 up failed. In 44340 a request waits past the target beside an idle prover, and in 44852 one request of nine is late with no fault. Both did so before. The second is fixed ([C50](fixed/C50-trials-made-accepted-requests-late.md)).
Worlds 42049 and 43569 refuse 1.3% and 0.2% of a light tenant's requests in the flood. Worlds 40821 and 40973 refuse 7% and 0.1%, before and after.

**Why 42049 and 43569 pass without the fix of C42.** It is chance. That fix changes which version is tried first, and so every later draw. If it is undone only from the calm onwards, they refuse exactly as many, 37 and 5.
Without it, 42049 keeps a prover that is otherwise killed, and so floods another fleet. And 43569 fails 9 of 15 other floods without it, and 11 of 15 with it.

In both fleets one prover has most of the capacity. The slack for its loss (C10) holds the flooder to a backlog of about 11 s. The light tenant's requests wait as long, so at times it
holds over half as much as the flooder. It then counts as a second heavy tenant, and the reserve shrinks from 56 s to 3 in 42049, and from 20 s to 3 in 43569. Without that shrinking 43569 passes, and 42049 refuses 7.
We left it, since it keeps accepted requests on time if that prover is lost, and busy is the lesser harm. It is not the cause in 32341, 40821 or 40973.

After the fix of C50, 42049 draws other events again, and passes. Of 860 new worlds from 50,000 up, four fail, with and without that fix. None is late with no fault.
Worlds 50221 and 50514 refuse 2% and 1.3% of a light tenant's requests in the flood, and 50747 is late long after the loss of two of its three provers. We have not traced those. World 50081 is [C52](fixed/C52-a-dying-fleet-cuts-the-queue-into-tiny-batches.md).

After the fixes of T21 to T23 and C52, ten of 2,000 new worlds from 80,000 up fail. Eight of them fail without those fixes too; 80186 and 80983 do not. We did not run the other 1,990 on the earlier code.
Seven refuse up to 3.6% of a light tenant's requests in the flood, and two refuse some of a light load in the calm, 21% at worst. In 80336 every request of the calm is late. None fails a request, and we have traced none.

**With classes, stacks and placement.** Of the older seeds, 80336 and 31165 now pass, and so do those in which a light tenant held more than the flooder: a gateway now tells them apart by what they ask for.

| Planner | New seeds | Worlds run | Failed |
|---|---|---|---|
| Before classes | from 200,000 | 2,000 | 4, two of them late |
| With classes | the same | 873 | 4, all refusals. Three had no flood or a mistaken flooder, and the reserve was changed for them |
| After that | from 400,000 | 2,000 | 3: 400839, 401200, 401601 |
| That, in worlds with classes, files, bulk work and zones | the same | 178 | 2: 400184, 400210 |

The second run and the fourth were stopped before their ends. Nothing was changed because of the last two.

**Traced again.** At first 7 of 208 new worlds with classes failed. Those and later ones showed these causes:

| Cause | Fix |
|---|---|
| Whenever two tenants held alike, the reserve shrank for the light ones too | That room is an extra, which a gateway gives by what a tenant asks for. It does so for jobs too |
| A cheap version's floor left out the fixed cost of a dear one beside it | It counts that |
| Each small job was forecast as a batch of its own until it was loaded | They are charged the batch that they share. That alone made worlds 2 and 29 late, since jobs were loaded one at a time and an overdue batch took only one. Now sixteen load at once, and it waits for them |
| Members that waited for company counted as work for the stores, so no company was closed | They count only while something is being sealed or stored |

After that, 1,934 of the 2,000 worlds with classes from 1,200,000 were run, and nothing was changed because of them. Eleven failed, where 0.1.0's planner failed ten and four of 2,000 worlds without classes. Those were not run again.

| Worlds | What happened |
|---|---|
| 1201049 | Late, long after the loss of nearly all the capacity ([C10](C10-no-slack-for-the-fastest-prover.md)). No world was late with no fault |
| 1200056, 1200091, 1201695 | Up to 2.5% of a light tenant's standard requests were refused beside a flood |
| 1201566, 1201820 | Standard work was refused in the calm, when a tenant's unsent files came all at once |
| 1200745, 1200979, 1201816, 1201874, 1201898 | Work was refused in the calm: 19% in 1200979, and at most 12 requests in the others. Only the last refused live ones |

After [the changes for live waits](../slow-start.md), five of the 2,000 worlds of `make check-worlds` fail. Nothing was changed because of them. The earlier planner fails 31586 and 31603, and was not run on the other 1,995.

| Worlds | What happened |
|---|---|
| 31229, 31586 and 31700, with classes | Up to 3.4% is refused in the calm, beginning with standard work, on fleets of under two cores. In the two that we traced, small live batches and a standard one keep the provers full: fixed costs may take half of their time, beside a load of up to half |
| 31603, with classes | A request waits beside an idle prover while stacks queue for their seals. At that instant three stacks wait behind the only sealer's, so a further batch would not have helped. But the request had waited 13 s, and the sealer was idle in 7 of 27 samples of that time, five of them in a row. The planner leaves the sealers slack, and counts batches that are not yet proved as their backlog. To excuse busy sealers would hide that, so the rule stands |
| 31045 | Late and refused, long after the loss of nine tenths of the capacity ([C10](C10-no-slack-for-the-fastest-prover.md)) |

**What is still open.** Those five, and the eleven, which we have not traced to their ends. World 1201695 now passes, so the marked test plays 31586.

**Cost.** On a full cluster, a trial starts up to a deadline later, and so does the publishing that waits for it.

**A fresh attempt.** World 1201695 is now among those that must always pass. Of the five, 31229 passes by chance, and the other four still fail.
We halved the pacer's share for fixed costs while the cluster was full and two targets behind, and offered each small world half of its capacity in eight draws.

| World | Draws that refused some, before and with that | The most refused |
|---|---|---|
| 31229 | 2, 2 | 0.01% |
| 31586 | 4, 1 | 0.25%, then 0.08%. Live p99 grew from about 6 s to 9 |
| 31700 | 8, 8 | 32%, exactly as before. So the pacer is not what sizes its batches |

It was undone. `make check-worlds` takes about seven core-hours, and was not run whole.

**Marked in the long check.** `make check-worlds` expects those four to fail, by name, and every other world to pass. We traced two of them again, and changed nothing.
In 31700 five versions each keep a live and a standard batch open. Their fixed costs are a backlog of 15 s under a deadline of 40, while the provers are a third idle, and standard work is refused at about that depth.
In 31586 live batches take 60% of the only prover, so standard work is refused for a moment whenever one of its batches of 10 s closes. Each cure that we could see is a new margin, which only these seeds would justify.

**Before 0.3.0.** Thirteen worlds failed. [Their causes](../long-worlds.md) were traced, and worlds 31349 and 31995 are now marked beside 31603.
