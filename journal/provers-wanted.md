# How many provers to ask for

## The problem

0.2.1's `provers_wanted` was three times what the accepted live and standard requests would need in large batches. It had been tried on one model, at a target of 5 s, at 100 to 1,600 requests a second, and its test checked the deadline and not the target.
An operator saw it stay at 1 while a job was refused. A review then followed it in the simulator with 100 million bulk lines admitted: the fleet shrank to 8 cores, and most other requests were refused.

It left out four things: the fixed costs of small batches, which are most of a day's work; bulk work; refusals; and the zone that admission expects to lose.

## The options

| Option | Verdict |
|---|---|
| Scale on processor time or on the backlog | Not built. Batches shrink to fill spare time. In the fit below the simulated provers were 21 to 60% busy on the least fleet that kept the target, so no one threshold would do |
| Raise the fleet while the target is missed | Not built. A target that no fleet can meet would buy without end. One of the old test's loads is such: at 1,600 a second its p99 is 5.8 s on 29 provers, and 5.9 s on 45 |
| Price the offered work, and add a queueing term | Lost, below |
| **Price the offered work, and keep live batches to half of the fleet** | Chosen. [The design page](../docs/design/autoscaling.md) has the formula |

## The fit

I searched for the least fleet, with no spare, that kept the target and refused nothing, on 14 loads. L is the live work in provers, in batches that fill for half of the wait.
My first guess was processor sharing: a batch of work w takes w / (C − L) on a fleet of C, so C = L + w / t, with t a quarter of the wait. It asks for up to 75% too much where one version has all the load. L / 0.5 has one constant, which is also the batcher's own bound on fixed costs.

| Small versions beside the 60M model; cores a prover; live and standard a second; target | Least fleet | L + w / t | L / 0.5 |
|---|---|---|---|
| 0; 4; 2 and 0; 5 s | 1 | 0.9 | 0.5 |
| 0; 4; 35 and 0; 5 s | 1 | 1.2 | 0.8 |
| 0; 4; 100 and 0; 3 s | 2 | 2.6 | 1.7 |
| 0; 4; 400 and 0; 5 s | 2 | 3.5 | 2.3 |
| 0; 4; 400 and 0; 10 s | 2 | 2.8 | 1.8 |
| 0; 2; 400 and 0; 5 s | 5 | 6.8 | 4.5 |
| 0; 4; 1,500 and 0; 5 s | 6 | 10.2 | 6.8 |
| 11; 4; 20 and 30; 4 s | 4 | 2.8 | 3.7 |
| 11; 4; 200 and 300; 4 s | 6 | 4.0 | 5.4 |
| 11; 8; 200 and 300; 4 s | 4 | 3.0 | 4.4 |
| 11; 8; 200 and 0; 5 s | 3 | 2.4 | 3.4 |
| 11; 8; 1,000 and 1,500; 4 s | 5 | 3.9 | 5.1 |
| 60; 4; 200 and 300; 5 s | 5 | 3.7 | 5.2 |

The fourteenth had only standard work. Rounded up, L / 0.5 is never short, and never more than one over. It was fitted in the simulator alone.

## The result

`go test ./internal/role/scheduler/plan -run - -bench FollowWanted -benchtime 1x -v`. No scene was used for the fit: these have 8 versions, provers of 6 cores in three zones, and a target of 4 s. One task in 200 stalls.
The autoscaler reads the figure every 15 s and has no minimum or memory. A prover comes a minute after its order, and is paid from the order to its exit. Other roles are not counted.

| Scene | Cores | Core-seconds paid a result | Live p99 | Refused | The same by 0.2.1's rule |
|---|---|---|---|---|---|
| A night, 100 a second | 30 | 0.43 | 3.3 s | 0 | 6; 0.075; 7.0 s; 0 |
| A day, 670 a second | 36 | 0.055 | 2.8 s | 0 | 13; 0.019; 5.4 s; 10 |
| A surge to 10,000 a second in four minutes, and back | 83 | 0.018 | 3.7 s | 0 | 66; 0.014; 27 s; 70,280 |
| The first three minutes of 100 million bulk lines, due in six hours | 67 | 0.011 | 3.7 s | 0 | 7; 0.007; 57 s; 98,476 |
| A zone lost in the day | 36 | 0.054 | 3.0 s | 0 | 13; 0.018; 10.5 s; 5,015 |
| The same, with bulk work in the spare | 36 | 0.011 | **4.2 s** | 0 | 11; 0.012; 24 s; 0 |

Under both rules the bulk jobs were admitted against 600 declared cores. The figure did not move in the night, the day or the losses.

The old rule pays less wherever it breaks the target. The chart's minimum of two provers and its five minutes of memory hid a part of that.
A night is dear: nearly all of it is fixed costs, the spare, and rounding to whole provers. Only cheaper batches will lower it.

## What went wrong on the way

- **New provers refused standard work.** A job was admitted on the declared cores, and those came. They then counted as present, but admission credits a prover only once it has been timed, so for some seconds the jobs seemed hopelessly late. 76 requests were refused. The cores to come are now measured against that credit, and none is.
- **A refused job was refused for ever.** It bought five provers, but on an idle cluster nothing timed them. A refused job now starts a trial if the fleet is idle and much of it is untried.
- **The peak of live load is kept for half an hour, as a fraction of the fleet.** After the fleet has grown, that would refuse standard work for the sake of bulk jobs. I saw this by reading, and scale it by the growth. Its gain by itself was not measured.
- **Bulk work in the spare costs live work about a second of p99**, with or without a loss, and on 13 provers as on 6. Losing a zone adds about half a second in either case. Halving the longest bulk task gave 3.1 to 4.5 s in six windows of 20 s, and 40% fewer bulk tasks at once gave 3.0 to 5.5, against 3.8 to 4.6. Neither was kept. The cause is in dispatch, and has not been found.

## Choices with no numbers

- Refusals at most double the figure. A client repeats what is refused, so after a minute their count may be many times the true rate. A fleet that is full already asks for more than itself, through what it accepts.
- The figure holds itself for 90 s, in place of the chart's five minutes, so that any autoscaler gets the same behaviour. It is saved in the stores whenever it changes.
- Admission still gives bulk jobs half of the fleet, now of the declared one. A job is done as slowly as its deadline allows, since the spare is free.

## On real processes

`make check-autoscale`, on both kinds of storage. With no prover, a bulk job is admitted and the figure brings one. Live load at a target of 1 s brings more, the figure outlasts a killed scheduler, and it falls to 1 after the load. With the autoscaler stopped, `status` warns after three minutes.
That ran on two crowded cores, so it shows the behaviour, and nothing of the waits. The chart's autoscaler was rendered and not run.

The first 100 seeds of `make check-worlds`, with and without classes, were run once, and passed.

## In line it asked for over twice too many

The fit above had targets of 3 s and more. On [a day's load](a-paid-day.md) with six versions at 1 s, the figure was 14 provers of 4 cores where 5 kept the waits, and still 14 if they had 8 cores. There were three causes.

- A prover's speed was that of one task. A prover of 8 cores runs two at once.
- A convoy's tasks are narrow, and run two at a time. Its pacer also allows 0.65 of the time, and not half.
- The spare was sized to keep the target after a zone's loss. The aim for that loss is only to be normal again, which is 1.5 times the earlier p99.

Convoys are now priced as their pacer prices them. Simulated, with one task in 200 stalling:

| Cores a prover; a second in line, live at 2 s, and standard | Least fleet, of those tried | Needed, by the formula | Wanted in three zones | Wanted before |
|---|---|---|---|---|
| 4; 24, 0, 0 | 3 | 2.3 | 3 | 8 |
| 4; 160, 0, 0 | 4 | 3.6 | 5 | 11 |
| 4; 2,400, 0, 0 | 5 | 4.4 | 8 | 14 |
| 4; 24, 6, 30 | 4 | 3.5 | 5 | 9 |
| 4; 160, 40, 200 | 5 | 5.2 | 6 | 14 |
| 8; 160, 40, 200 | 3 | 2.5 | 3 | 14 |
| 4; 800, 200, 1,000 | 6 | 6.5 | 9 | 15 |
| 8; 2,400, 600, 3,000 | **13** | 6.4 | 11 | 24 |

In the last row the in-line calls need 5. The 60M model's p99 is 2.1 s on 10 provers, so the figure is a little short for it. The fill of 0.4 was chosen on these same loads. A first try with half was short by one prover on the in-line loads.
With a zone lost and no prover to be had, the in-line p99 goes from 0.93 to 1.2 s.

## A prover that is taken back

A prover drained as soon as it had notice, so a reclaim halved the fleet until the new provers were useful. On real processes the in-line p99 went from 1.6 to 2.9 s, and 1,233 other requests were refused.
A prover now offers to stay until 8 s before the end of its notice. The scheduler keeps it if cores are declared, and fewer provers than are wanted have been loaded for 10 s. So a prover that the autoscaler itself stops leaves at once.
In simulation, with new provers after 6 s, the in-line p99 over three reclaims was 1.05 s if they left and 0.90 if they stayed, against 0.93 before. Each stay is paid for. No stay covers a machine that takes a minute to boot.
