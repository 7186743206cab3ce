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
