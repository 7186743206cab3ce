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
