# The ceilings

**The problem.** In simulation no number of provers took bulk work past 23,800 lines a second. With that bound lifted it stopped at 33,600, and at a target of 1 s near 32,000, for a cause that had not been traced. On real machines a backlog made `Dispatch` so slow that [schedulers handed over](where-time-goes.md).
The aim is 50,000 a second in the simulator, at a target of 1 s, with regions.

## What held it

Each row adds one change to those above it. They are single runs of 10 to 30 s on 63 simulated provers of 8 cores, two thirds of them 50 or 70 ms away, beside 2,400 calls a second that are due in a second. That is also the cluster's target.
A batch has 4,096 to 16,384 lines, so a figure is good to about 3%.

| Change | Lines a second | The calls' p99, s | The planner's cores |
|---|---|---|---|
| The cost of storing a row is measured, and the budgets are four times as large | 29,400 | 1.15 | 0.8 |
| Bulk tasks are as long as at the default target; a keeper that is behind gets no new batch | 41,000 | 1.1 | 0.18 |
| A class leaves room for the prover's other tasks | 45,100 | 1.3 | 0.15 |
| Up to two more batches of lines are loaded ahead | 46,700 | 1.5 | 0.25 |
| A distant prover has one more task that can wait | **63,100** | 1.2 | 0.95 |
| `Dispatch` stops looking sooner | 63,100 | 1.2 | 0.48 |

The first row's provers ran one task on all their cores. From the second on they run two, as real ones do, and from the fourth a read takes four pieces, as a real one does. So those two gains are partly the simulator's.
With twice the memory again, the third and fourth rows gave 41,000 and 50,800. The planner's time is by the clock on a crowded machine, with a `Dispatch` for each event.

- **Storing a row** was assumed to take 30 µs, and really takes 5. It is now learned from stacks of 2,048 rows or more, and 30 µs is the most that is believed. In simulation a true 5 µs is found as 5 to 10.
- **The memory for lines** bounds the batches in flight, since a batch's lines stay loaded until they are stored. It now grows with the scheduler's `GOMEMLIMIT`. On 168 cores the usual memory gives 16,400 lines a second, and twice as much gives 21,300.
  Sizing it by the machine was not built: nodes often share one, and the manual promises 2 GiB. The bound on lone requests grows too, but only to twice its size, which is what the stores hold.
- **Tasks of bulk work were cut to 0.7 of the target**, so that a live task could wait for one. At 1 s that gave batches of 4,096 in which half of the provers' time was idle. No task is short enough for an in-line call to wait for, and those calls pause the others instead.
- **Keepers collected batches.** Work that can wait prefers distant provers, and a batch's slices wait for the prover that ran it. So 690 slices waited while 3 of 21 provers had nothing to do. Each of those slices also looked at every prover, twice in each `Dispatch`: 72% of the planner's time.
- **One task could take all of a prover's memory**, though the prover has the cores for two. The forecast counted on both.
- **A task that waits for its messages held its place.** While there is live work, each prover had only as many tasks that can wait as it runs side by side. Between regions a chunk of the forward pass spends half of its time travelling.

## What is left

The provers are 81% busy, so a line pays 0.008 where its rows cost 0.006. At the default target, with 1 s for the names alone, the calls' p99 is 0.9 s at the same rate. Under a cluster's target of 1 s no call is more urgent than another, and p99 is 1.2 s.
Nothing here has run on real machines above 1,300 lines a second.

## The client

**One client kept 256 submissions open with a gateway**, for all the tenants that shared it. At 0.25 s each, three gateways took 3,000 a second from a generator that stood for 2,000 tenants. The 256 is a tenant's limit in the API. So a client now deals its tenants to four such windows, which add up to what a gateway of one core works on at once.
A window that adapts was not built. `Submit`, unlike `TrySubmit`, still sends at most 2 MiB at once, for the sake of thin links. The new bound was tested, and not timed.

**`submit` read a whole file before it sent anything**: 22 minutes for ten million wide rows.

| Option | Verdict |
|---|---|
| Upload while reading, and have the network accept all at the end | Not built. No proving could start any sooner |
| Send each job as soon as it is checked | A bad last line would leave most of any file accepted. That is a poor trade for a file that is checked in seconds |
| **Check for 30 s, and then send what has been checked** | Chosen. The job with the bad line is never sent, and a mended file resumes |

Rows are held back while a later row could change how they are read or sent: while no number has shown the decimal mark, or while every row has had a salt of its own. A first row of totals shows only at the end, and the mended file then needs another name.

## What went wrong on the way

Measuring the cost of a row made `TestTheLossOfNearlyAllTheCapacityMakesNothingLate` fail, at ten moments of the loss out of ten. The measurement was not the cause. Admission halved the spare capacity if that was under an eighth, since very slow provers seem faster than they are.
In that test the true spare is 0.06, and it was measured as 0.11 to 0.12. A small change in the run took it to 0.13, and twice as much work was admitted. The halving now fades between an eighth and a quarter, and the slowest request takes 63 to 77 s of its 90.
The same cliff was a part of KN36. Its hostile prover made work late with 8 seeds of 16, and now does with 2 or 3. Its test's one seed was not among those, so the test now tries all 16.
