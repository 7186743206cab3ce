# What a day and a backlog pay

**The problem.** Operators pay for reserved cores, and `bench` reported only the busy ones. The aims are 0.06 core-seconds paid a result over a day, and 0.006 in a backlog. Both had only been estimated.

## How it is counted

A prover is paid from its order to its exit, and the other roles at twice their processor time. `bench --scene day` plays an autoscaler that reads `provers_wanted` every 15 s, and has no minimum or memory.

| Choice | Why |
|---|---|
| Each phase is weighed by the hours that it stands for | The surge is a hundredth of a true day, and the figure holds itself for 90 s. No run of minutes can keep those proportions. The run as played is printed too |
| Few cores lower only the rates that they can't serve | A night's and a day's cost is mostly fixed, so scaling every rate would multiply the cost of a result. A smaller surge errs upward, since its results are the cheapest |
| Each bought prover is a new replica | A restarted prover of the folder is known to the scheduler already |
| The backlog has a fixed fleet | Bulk work is paced to its deadline, so in a run of minutes the figure would buy nothing for it |

Left out: the time that a cloud takes to boot a machine, and the exchange's quiet versions.

## Measured

These ran on 32 threads of a Zen 3 with no AVX-512, on which a row of the 60M model costs about 2.5 times what it does on a core of a Zen 5. Each is one run, with phases of 25 or 30 s. Every result verified, and none was late.
Both commits are from before [the figure was fitted to convoys, and before a prover stayed on notice](provers-wanted.md).

| | 87d05cca, on a noisy host | 391d1c75 | 391d1c75, with a day of 250 a second and no surge |
|---|---|---|---|
| Most cores for provers | 24 | 24 | 28 |
| The night: paid cores of provers and other roles | 24 + 8.0 | 23.7 + 7.6 | 24 + 5.3 |
| The day | 24 + 12.6 | 24 + 13.5 | 34.6 + 9.9, with the time after the last request |
| **Paid a result over the day** | **0.073** | **0.074** | 0.20 |
| In-line p99: night; day; the two reclaims, s | 1.00; 1.60; 2.9, 3.0 | 1.06; 2.13; 1.7, 1.4 | 0.97; 0.95; 0.96, 0.97 |
| The 60M model's, s | 2.5; 4.9; 8.0, 8.3 | 2.1; 4.2; 4.6, 4.8 | 2.2; 2.0; 2.3, 3.0 |
| Refused | 1.7% | 2.5% | none |
| A new prover is useful: median; slowest, s | 5.3; 85 | 5.7; 8.7 | 3.6; 5.2 |

**This machine can't serve the day.** The figure stood at its maximum, the waits were missed, and standard work was refused. So 0.074 is the price of too few provers, and not of the day. The one start of 85 s did not come again, and was not traced.

**With the new figure and the stay, 5c137745 ran the smaller day.** The night paid for 20 cores of provers and not 24, and its in-line p99 was 0.99 s. The day rose to its maximum of 28 as before, and with the stays paid 0.20 a result again. So most of the simulated saving did not show on this machine.
In the two reclaims the in-line p99 was 1.07 and 0.99 s, against 1.00 afterwards, and the 60M model's 2.5 and 2.2 s, against 2.0. Nothing was refused, and new provers were useful within 5.2 s. One run can't tell that from the run without the stay.

| The backlog, on 24 cores of provers | Lines | Paid a result | The provers' processor time | The other roles' |
|---|---|---|---|---|
| 87d05cca | 137,000 in 113 s | 0.0246 | 0.0152 | 0.0027 |
| 391d1c75 | 71,000 in 61 s | 0.0255 | 0.0149 | 0.0028 |

Nothing was refused, and the in-line p99 beside it was 1.14 and 1.04 s. The provers were 74 to 78% busy from the first request to the last answer.

## Where the payment goes

- **The night's provers.** 100 requests a second paid for 24 cores. That led to the new fit, which in simulation asks for 20 cores at night and 24 by day, where it asked for 36 and 56.
- **The other roles are a third.** The sealers take 42 to 45% of their time, and the stores and the gateways a fifth each. That follows the stacks a second, and not the requests.
- **In a backlog the rows are nearly all.** The simulator's row of 0.006 is already the whole aim. With provers that are 81% busy, and the other roles, a line pays about 0.009 on a Zen 5. So **0.006 needs rows of about 0.004.**

By arithmetic a Zen 5's day has 23 cores of provers, 2 for the surge and 6 or 7 for the other roles, which is 0.055 a result. That rests on the simulated fleet, and has not been run.

## Why the day refused work

`BenchmarkPaidDay` plays the scene in the simulator, at full size. With phases of four minutes it refused nothing. With 45 s it refused 40,000 requests, nearly all in standard jobs, as the load rose fifteenfold. There were three causes.

1. **The figure lagged.** A rate was a mean over 30 s, or 45 s for standard work. On real processes too, it stayed at three provers until the morning's rise was over.
2. **New provers were credited with too little.** The meter keeps the 128 tasks that started last, and convoys finish that many in three seconds. So large tasks fell out, and 18 busy provers counted as 8.4.
3. **Admission takes convoys for 0.85 of a cluster** whose cores they keep 27% busy, since it does not count on narrow tasks running in pairs. Standard jobs are then refused at a backlog of 3 to 6 s.

| Change, in simulation | Refused | Verdict |
|---|---|---|
| None | 40,000 to 44,000 | |
| **A sustained rise is taken to go on** | 6,000 in one seed; 13,000 to 17,000 in its first form | **Chosen.** The day pays 1 to 2% more, and the long scene of a surge 89 cores where it paid 83 |
| Keep 1,024 tasks, alone (f0d566e9) | 19,500 to 24,000 | Lost. Live p99 beside bulk work rose by 0.15 s in three seeds, which broke a scene's limit |
| Both | 0 to 1,500, in six seeds | |
| The rise, and eight tasks of convoys in the place of one other (2fc9a80b) | Under 4,600, in one seed | Not merged. It changes every simulated cluster that has convoys, too late to check them. The test of live notes then has 13.2 s against its 12.5. Try this first |
| Both, and jobs count on pairs | 0 to 500 | Lost. Live notes beside files had a p99 of 16 to 41 s, against 11 to 22 |

- The first form took the least of three periods of 3 s. Three files in nine seconds then doubled a steady fleet. A rise must now show in six seconds of nine.
- Extending a rise by twice as much refused a little less, but bought 8 provers for 6 after a start, and kept them.
- A job counts when it is accepted. Its lines are loaded at the provers' pace, which would have looked like a rise.
- **`TestLiveNotesGoBeforeAFloodOfFiles` passes only by its seed.** With none of the changes to admission, six seeds gave 10.6 to 22 s.

## Two more days on Zen 3

Each is one run on 24 cores of provers. The second has the rise and the 1,024 tasks, so it is not quite the release, and it stops before the surge's peak.

| | Before, in phases of 25 s | After, in phases of 30 s |
|---|---|---|
| Paid cores of provers and other roles: night; day | 12 + 5.9; 24 + 12.4 | 19.6 + 6.9; 24 + 12.8 |
| Paid a result over the day | 0.063 | 0.070 |
| Refused: in the two reclaims; in the surge's rise; later | 3,069; 500; 9,504 | 1,000; 0; not run |
| In-line p99: night; day; the reclaims, s | 0.99; 1.00; 2.07, 1.52 | 1.01; 1.00; 1.64, 2.35 |
| The 60M model's, s | 1.8; 2.7; 5.2, 5.0 | 2.4; 2.6; 4.8, 5.0 |
| A new prover is useful: median; slowest, s | 5.0; 7.7 | 4.7; 8.1 |

The second night bought two more provers at its start, probably because the step from no load looked like a rise. A night of 30 s is all within the 90 s for which the figure holds itself.
The start of 85 s did not come again in 17 starts, and reading the code found no cause.

**Where the first run's time went.** The provers were busy for about 13.5 of their 24 cores. The rest is the spare for a zone, and the room that convoys need. Of the other roles' time, sealers took 46%, gateways 22%, stores 20% and schedulers 12%.
A seal costs about 0.3 core-seconds, a third of it in SHA-256, and the day makes 8.5 a second. A quarter of the gateways' time restores and verifies seals. No one item that could be removed was over 2% of the payment.

**The floor.** The simulated Zen 5 pays 0.040 for a day's provers. Other roles at half of Zen 3's time would add 0.009, so 0.06 should hold there. That has not been run.
A backlog paid 0.024 on Zen 3, where the provers' time was about 0.014 and is in the kernels: 27% Poseidon2, 22% the lookups' sums. [At full size](at-full-size.md#measured) the provers' own time is 0.009, so no planner can reach 0.006.
