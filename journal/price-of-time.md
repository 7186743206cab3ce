# The price of time: why convoys multiplied, and what else missed the second

## The problem

With [convoys](convoys.md), 300 requests a second had a p99 of 0.93 s, but 2,400 had 1.5 s in one run, and a crowded host 2.3 to 2.9 s. On real machines the slowest 1% [waited 702 ms for their answers](where-time-goes.md).

We joined the scheduler's log of batches with the provers' logs of tasks, and read each role's time in the kernel's run queue from `schedstat`. All runs are on a virtual machine with 32 threads of a Zen 3, with one task in 200 stalling:

    sliceproof bench --scene in-line --warm-up 6s --duration 20s FLAGS

"Withheld" is the core-seconds for which its host held the processors back in the whole run. It varied from 0 to 200, and we could not choose it.

## What the traces showed

| At 2,400 a second | Cause |
|---|---|
| 14 to 21 stacks a second, of one or two units. Seals and stacks took half of the busy threads | Being on time was worth three times the cost. So when the steps took 0.75 s, each batch closed alone, after 0.25 s. Those stacks were what made the steps slow |
| Slices of 340 to 480 ms that should take 110, and stalls that were found after 0.9 s and not 0.05, all of one version | That version's rows took the cluster past the 14% that is light. So it paused for the others, and a task that yields at its start had no watchdog |
| Stacks of 1.1 to 1.9 s, with 4 to 8 units | Once 384 requests waited, a class of 256 rows was ruled out, and the next had 1,024 |
| An eighth of the stacks' time in the first minute | Each prover hashed each class's last join in its first stack with that class. See [warm keys](warm-keys.md) |

Locks and collections were not among the causes: the collector had 1 to 2% of a prover or a sealer.

## The rule

A plan is weighed by its cost times 1 + 3 · late / target. So a hundredth of the target is worth three hundredths of the cost, and being on time is worth nothing more.
A batch also stays open for 0.6 of the mean time of its quickest way. Slower steps then make fewer convoys, and larger ones.

| Weight, and the least open time | Withheld | p99 at 2,400 a second, s | Stacks a second | Core-ms a result |
|---|---|---|---|---|
| Three times the cost for any lateness; a quarter of the path | 116; 31 | 3.37; 1.82 | 15; 21 | 8.5; 9.3 |
| The cube of the wait; half of the path | 2; 2; 0 | 1.11; 0.95; 0.97 | 14; 11; 11 | 7.6; 6.5; 6.4 |
| Its square; the whole path | 0 | 1.15 | 11 | 6.0 |
| The line; half of the path. A brief member goes first | 41; 4; 1 | 1.53; 0.94; 0.93 | 12; 10; 9 | 7.3; 6.2; 6.2 |

The second row also has the warm wirings and the classes of 256 rows, so those were not measured apart.

- **The cube failed where the cluster was far too small.** There 44 of 52 convoys had one member, since a tenth more wait still outweighed a quarter of the cost. Under the line, time counts for less the later a plan is.
- **The least open time first followed each plan's own path, margin included.** A slower class then stayed open for longer, and so seemed cheaper, and one slow moment kept batches open for a second. It now follows the quickest class, without the margin.

## The smaller rules

**The pacer holds nothing back while half of the provers are idle.** It goes by the throughput that the provers have shown, and they can't show more while it holds their work. On 8 threads, with six provers of one, at 300 a second:

| | p99 in the first 6 s | p99 after | Core-ms |
|---|---|---|---|
| Before any change | 7.34 | 2.69 | 20.6 |
| All changes but this | 5.18 | 2.11 | 21.6 |
| With this | 2.87 | 1.34 | 21.8 |

**A brief member of a convoy goes first**, whether or not its version is light. Every live task has a watchdog, even if it begins paused.

**False reports of stalls.** On four overloaded cores 11 of 51 stacks were reported as stalled, and copied. Each report whose task then answers makes its prover wait half as long again, up to eight times, and that fades over a hundred answers.
The rule by time gets up to twice the patience too, for convoys: beside dear work on a crowded host it had made 14 copies in 18 s.
On the quiet machine there were no false reports to remove: 2 to 10 in 18 s, where about 7 tasks stalled. The eight a second of the real machines were not seen again, so we don't know that this cures those.

**A large member's slices spread.** Provers were compared by their numbers of tasks, so one with a small member's task of 40 ms looked as busy as one with the batch's other slice. The 60M model's slowest batches had both slices on one prover. A convoy's large tasks now go by the time that is left of each other task.

**A wait for many requests catches up.** An answer of `POST /v1/receipts` held one segment, and the Go client has one such call open for a tenant. With 35 segments a second, a tenant with results in all of them falls behind once a call takes 29 ms.
We found this by reading, and it fits the 702 ms, but those machines were not run again. With `Sliceproof-Segments: all` an answer holds every segment that the log has. It is a header because release 0.2.1 refuses an unknown parameter, and it must be asked for because 0.2.1 promised one segment.

## Measured

The commit before this work, befe67e4, ran in turn with 45190989, three times each, with under 2 withheld. The later commit also has other work on slices and on the planner. Every request verified, and none was refused.

| | Before: p99, s | After | Before: core-ms a result | After |
|---|---|---|---|---|
| 2,400 a second | 1.00, 1.03, 1.05 | **0.95, 0.95, 0.94** | 6.4, 6.3, 6.8 | 5.7, 6.0, 5.7 |
| Its first 6 s | 1.58, 1.18, 1.16 | 0.95, 0.92, 0.95 | | |
| 300 a second on 8 threads, for 12 s | 1.57, 1.76, 3.01 | 1.34, 1.15, 1.11 | 19, 23, 22 | 23, 23, 23 |
| Its first 6 s, after a restart | 2.87, 5.14, 10.42 | 2.98, 3.20, 2.72 | | |

**So on a quiet host the old rule had only just missed.** Its 1.5 s did not come again there, and most of that miss was probably the host's. The two rules were not run in turn on a crowded host, since we can't choose when there is one.

Each of these is one run, of the commits on the way:

| Flags | Withheld | p99, s |
|---|---|---|
| None: 300 a second, at 22.6 core-ms a result | 0 | 0.94 |
| `--rate 5 --duration 30s` | 0 | 0.96 |
| `--sudden 200`: the burst | 1 | 0.77 |
| `--round-trips 30ms,50ms,70ms` | 5 | 0.93 |
| `--beside files=200,bulk=500` | 9 | 0.95 |
| That, with `--rollouts 1` | 39 | **1.10** |
| `--beside live=75`, at 45190989: in line; the 60M model | 1 | 0.99; **2.19** |
| `--beside live=75,files=200,bulk=500`: the same two | 20; 197 | **1.09; 4.16**, and **1.36; 5.47** |

## What lost

| Tried | Result |
|---|---|
| Six cores to a loop, in the sealer or in every role (dc2f0143) | A seal took 150 ms against 151, and p99 was 0.93 s against 0.94. With `GOMAXPROCS=6` on a crowded host it had taken 175 against 223, which misled us |
| Spare threads in a prover, so that messages never wait for Go's scheduler (c2f3da4c) | A small forward pass beside the 60M model took 8 ms against 7 |
| A margin of four deviations | 1.14 s beside the 60M model, against 1.09 |
| Standard and bulk work on half of the provers, beside convoys (1e1faef4) | 0.93 s against 0.95, in one pair. Beside the live 60M model too, on a crowded host, 1.35 s |

## What stands in the way

**Dear work on the same machine slows every step.** Beside the scene `notes`, 25 of the 32 threads were busy, and in-line calls had a p99 of 1.76 s, with 81 withheld. A seal took 239 ms and not 132, and about 570 core-ms and not 350, though no dear task runs in a sealer.
A stack slowed by as much, and a small slice by twice. So we put most of it down to shared cores and memory, which no order of tasks can change. Sealers on other machines should not feel it, which was not measured.

**The 60M model's own way takes 1.45 s**: 0.1 for its forward pass, 0.55 for its slices, 0.37 for its join and 0.4 for the rest. To meet 2 s it would have to close every 0.4 s, at about half as much cost again.
