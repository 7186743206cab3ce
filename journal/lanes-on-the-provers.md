# Lanes on the provers: placement, copies and speeds

## The problem

At full size 0.3.0 left five of 24 provers under 10% busy at the peak, and two under 40% at 2.7 times the peak. There it copied 424 tasks as stragglers, and one prover spent 38 of its 129 s of slices on attempts that were cancelled.
An in-line call's forward pass, slices and wait for a stack took 210 ms, against 82 at the peak. In-line tasks competed with bulk tasks for slots, memory and one budget of copies, and five rules made exceptions for them.

Figures below are simulated unless they say otherwise. The simulator's provers divide their cores as the real ones do, but it has no noisy hosts, and each of its tasks spends 65 ms on messages.

## Placement

Dispatch makes one round for each lane. The lanes have their own slots, and in-line tasks have an eighth of the memory to themselves. The prover takes an in-line task's cores from all other work, so whether a task yields depends on its batch alone.
An in-line task goes where it would end soonest: another in-line task there counts in full, other work counts for a quarter, and a distant prover adds its round trips.

| Option | Verdict |
|---|---|
| The near prover with the fewest in-line tasks, and then the fewest others | Not built as such. The 60M model's in-line slices are ten times as long as a small model's, and provers may differ in speed. Time says the same among equals, and needs no exception for those |
| Pause all else for an in-line task | Not built. The prover narrows other work and never stops it, so no rule against starving is needed |
| Keep other work off some near provers | Not built. At 2.7 times the peak the in-line p99 is 0.85 s, and 0.88 alone, so the simulator shows nothing to gain. Each kept prover would cost up to 4% of the throughput |
| Expect a prover's recent in-line load to go on | Long slices then went abroad. The 60M model's p99 at the peak rose from 2.15 to 2.5 s to 2.6 to 2.8, for four seeds on slower provers. Undone |
| Send in-line slices where their keys are hashed | No gain in the first 20 s over eight seeds, since provers pass each other their memos. Undone |
| No bound on the tasks that have time | 88 and 86% busy against 85 and 86%, and the planner's own time doubled. The bound stays |

An in-line answer now starts only the in-line round, and does not wait for a burst of events to end. At 2.7 times the peak that round takes 7 µs at the median, and the whole dispatch 88. The ordinary round is bounded by `MaxProofs`, as before.

**A trial.** A small model's trial took 0.7 s on an idle cluster, and 6 to 9 s beside bulk work. With a rank above work that has time it took 6 to 8 s, since each of its two stacks still waited 4 s for company. With no such wait either it takes 1.0 s.
On four real cores, from loading to publishing, 0.3.0 took 10.6 s and the new planner 2.4, in one run each. We first gave every trial that rank. A trial that only times new provers then took a tight bulk job's time, and had live work refused for 15 seeds of 48.

## Stalls

One task in 200 stalls. A call passes through a forward pass of 13 ms, a slice of 54 beside ends of 3, and a stack of 114, and its convoy waits 30 ms for two other members. These are the milliseconds that stalls add to the p99 and the 99.9%, by drawing 400,000 such calls:

| A stall is found | Batches open for 290 ms | For 100 ms |
|---|---|---|
| By its prover, after 50 ms | 2; 111 | 31; 145 |
| The same, with each forward pass sent twice | 2; 108 | 23; 145 |
| By time alone: 1.6 times the task, and 0.2 s | 120; 326 | 204; 364 |
| **By time alone, with 0.1 s** | 27; 224 | 104; 264 |

A stall makes only a batch's oldest requests later than the others' worst, so reported stalls hardly move the p99. Sending cheap tasks twice would gain 8 ms at best, and was not built.
The shorter slack is for provers that are frozen or lie. With unreported stalls it took the median p99 of eight seeds from 1.0 to 0.925 s, at the same cost.

The lane's seals and stores are timed apart. Only a test of the meter shows that, since the simulated stores have no lanes.

## Speeds

| Change | What it does by itself |
|---|---|
| Judge against the upper quartile, in which each prover counts by its speed | Cures DES8. A plain quartile would call five small provers fast beside one large one |
| **A task of under 20 ms times no prover** | A new prover whose first task should take 1 ms, and took 60, seemed thirty times too slow. We take that to be why provers stood idle |
| A new prover's variance is 0.5, and not 2 | Provers that were first timed by the 60M model's trial shared its prediction's error, and seemed twice as fast as the others. In the first 15 s of the peak that model's p99 fell from 2.25 to 2.9 s to 1.9 to 2.05, for four seeds |
| A running task is taken from a slow prover only if that saves a target latency, and work that has time may wait for one | 52 and 173 stragglers in the first 15 s of overload became 12 and 15. Before it, we had only dropped the exemption of bulk work |
| Try a slow prover after 3 s, and then after as long as it has been slow | A prover that was slow at first has its share within 15 s, where it had none |
| Forecasts count on no prover above the quartile | Beside one very fast prover, the p99 is a quarter too long for 1 draw of 32, and not 7 |

With placement and these together, the simulated provers are 88% busy at 2.7 times the peak, and were 82%. The 60M model's live p99 there went from 2.6 to 2.9 s. That is one seed of `BenchmarkFullSize`.

**What failed.**

- **Retries with any task.** A stalled task's copy then went to a prover that was thirty times slower. Copies now go by the measured speed.
- **No retries with in-line tasks.** Provers that die lose their last tasks to copies, and come back seeming twenty times too slow. With only in-line work they never got a task again, and the p90 stayed at 1.7 s.
- **Raising the variance for a retry.** One good task then left a prover half slow. It now starts from the quartile.

## On real processes

At full size, with most of these changes and the other parts of the lanes, the least busy prover was 10% busy at the peak, where it had been 1%. At 2.7 times the peak it was 66% and had been 26%, and the mean rose from 76 to 81%. Stragglers fell from 424 to 305.
Those machines were a generation older, and gave only 14,000 to 15,000 results a second, so **that run does not show 18,000**.

On four shared cores, 100 in-line calls a second to two provers ran in turn before and after. The p99 was 0.91, 0.91 and 1.00 s before, and 0.91, 0.93 and 0.93 after. A result cost 22, 18 and 18 core-ms, and then 20, 18 and 14. With no fault, 0, 0 and 3 tasks were copied, and then 3, 4 and 2.

## Deleted rules

`pairDelay`, `mostExtraSlots`, `isLargeMember`, `isOfLargeMember`, `keepsStacksHome`, the bulk exemption and the yielding for in-line tasks went with the lanes. Without `waitsForHome`, a tenth of the in-line work went abroad from two near provers whose slots were full. With four times the slots, and not twice, 3% does, and other live work waits 3.75 s at the median where it waited 4.0.
`goesByLength` seemed to be needed over 32 seeds, with a median p99 of 4.72 s against 5.05. Over 128 it was 4.83 with and without.

## The simulator's tests

Many pass by their seed. We redrew the arrivals of 0.3.0's tests 12 to 18 times, and these failed: a cancelled job's lines in 80% of the draws, live notes beside files in 70%, a first file on a slow machine in 55%, a slow spell in 40%, and a first burst in 35%.
The first was a bug: a cancelled job's lines waited for the next refresh, and could be proved meanwhile. The first file still strains its machine for a third of the seeds, and its test now asks that of no more than half of eight. The slow spell still judges one seed, so a harmless change may fail it. Compare the rates over many draws before believing such a failure.

## What stands in the way

- **A prover of 8 threads has two bulk tasks.** If a task keeps three cores busy and not four, the simulated provers are 73% busy. More tasks gave 74%, and we did not find out why. The real provers that were judged rightly were 82 to 88% busy.
- **A prover's speed, a version's cost and the fleet's factor are estimated with no covariances**, so the first seconds still mix them up.
- **The 60M model's first 20 s at full size** have a p99 of 3.5 s, against 1.7 later. The simulator's are hardly worse than its later ones, so we have not found the cause.
- **Results take 15 s to reach their rate**, which is how long a bulk batch takes to fill and be proved.
