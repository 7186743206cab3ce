# In-line calls: the baseline, and their isolation

**The problem.** A caller who waits on the line needs a verified score within a second, whatever else the cluster is asked for.
No scene measured that, nothing said where the wait went, and beside more notes than it could prove, 0.2.1 told most tabular calls busy.

## The instruments

| Choice | Why | What lost |
|---|---|---|
| The account of the wait comes from the nodes' traces | 0.2.1 has them too, and so does any real cluster. They follow one request, so the slowest 1% has an account of its own | Histograms give no request's path. Stamps need a patched build |
| `--program` runs another release's `init`, `model commit`, `model publish` and nodes, under this driver | Folders and manifests differ between releases, and the load must not | Each release's own `bench` |
| Regions are network namespaces, joined by a switch in the driver | The nodes' own TCP has handshakes and slow start, and a lost link is silent. It needs no root | A TCP proxy acknowledges every byte at once. It was not built |

A region's lost power kills its nodes behind dead links, but their unsynced writes survive.

## The baseline

These are from a quiet machine with 32 cores of an AMD EPYC: three runs of each in turn, given as the median and the range. "Now" has the isolation below, then still with the rule of 1a1728fa, and no change of timers or proofs.
The runs are short, so a p99 rests on one or two batches.

    sliceproof bench --scene in-line --warm-up 5s --duration 20s [--program OLD]
    sliceproof bench --scene in-line --warm-up 3s --duration 15s --target-latency 5s [--program OLD]

| 300 a second | p50, s | p99, s | Core-ms a result | Of which provers; sealers | Bytes stored |
|---|---|---|---|---|---|
| 3ea7f577, target 1 s | 2.03 (2.00–2.18) | 3.56 (2.65–3.87) | 36.7 (35.9–41.8) | 24.1; 6.8 | 1,200 |
| Now, target 1 s | 1.95 (1.87–1.97) | 2.54 (2.53–3.53) | 34.2 (31.5–35.2) | 22.2; 6.5 | 1,210 |
| 3ea7f577, default target | 2.06 (2.03–2.15) | 3.75 (3.67–3.94) | **17.3** (17.2–17.6) | 8.4; 4.2 | 1,270 |
| Now, default target | 2.04 (2.02–2.10) | 3.79 (3.77–3.88) | 16.2 (16.2–16.7) | 7.5; 4.3 | 1,370 |

Each cell below is the milliseconds of a median request, and of the slowest 1%. It is the median of the three runs.

| Step | 3ea7f577, 1 s | Now, 1 s | Now, default target |
|---|---|---|---|
| Record | with the next | 130; 150 | 126; 155 |
| Open batch | 385; 467 | 242; 402 | 1,268; 2,920 |
| Forward pass and slices | with the stack | 73; 131 | 103; 80 |
| Waiting for a stack | with the stack | 302; 567 | 51; 289 |
| Stack | 1,216; 2,855 | 796; 902 | 255; 334 |
| Seal | 346; 396 | 338; 350 | 182; 198 |
| Store, answer and verify | 61; 69 | 57; 56 | 51; 59 |

**A name's target of 1 s doubles the cost, and leaves the median where it was.** Its batches close sooner, but the headway and the size of stacks still follow the cluster's target.
So each stack has more members, and takes three times as long. That is the next thing to change.

**Between regions** there is no baseline from a quiet machine yet. These commands make it:

    sliceproof bench --scene in-line --round-trips 30ms,50ms,70ms [--program OLD]
    sliceproof bench --scene region-lost [--program OLD]

One run of 3ea7f577 on four crowded cores, with two models at 20 a second, had a p99 of 1.9 s and sent 142 KB between regions for each result.
When the scheduler's region was cut off, the worst wait was 6.5 s, nothing was refused, and service was normal after 6.2 s.

## Why dear work crowded out cheap calls

The planner's simulator had six small models at 300 a second on 30 cores, and four times the notes that those could prove, or a flood of the 60M model. It showed four causes.

| Cause | Rule now |
|---|---|
| A tenant's share counted all of its live work. So its notes made its claims overflow, and be refused with them | The cheapest versions are light, while their rows fit into 14% of the time. A tenant's other work does not count against those |
| Work that was nearly due went before new live work, and shared its provers, pacer and stacks | A light name that asks for at most 2 s goes first, with its own pacer and stacks, and other tasks pause |
| Live work was admitted by the whole backlog, which a flood fills | Those names have a room of their own, and other work is admitted to what they leave |
| A flood raised the mean rate, so every other version counted as quiet, and waited four targets | The mean leaves out what overflows |

| Simulated: p99 and busy answers of the cheap calls | Before | After |
|---|---|---|
| Target 1 s, alone | 2.0 s | 2.0 s |
| Live notes from the same tenants | 34.5 s, 68% | 2.0 s, none |
| Live notes from the busiest tenant | 3.6 s, 14% | 2.0 s, none |
| Live notes from other tenants | 3.4 s | 2.1 s |
| Standard notes from the same tenants | 8.5 s | 2.1 s |
| A bulk job of notes | 2.6 s | 2.1 s |
| Default target, live notes from the same tenants | 35.9 s, 67% | 4.2 s, none |
| Default target, the 60M model from other tenants | 15.9 s | 3.9 s |

The rules were not measured apart, but only the first and the fourth apply to the last two rows. The flood pays for them: it delivers 12 to 38% fewer results, and waits up to 60 s, where it waited 42.

On real processes the same tenants also sent 4,000 live calls a second to the 60M model:

    sliceproof bench --scene in-line --deadline 30s --slices 8 --warm-up 5s --duration 15s --beside live=4000 --beside-target 10s

| Each of three runs | In-line calls told busy | Their p99, s | The flood's p99, s |
|---|---|---|---|
| 3ea7f577 | 65%, 47%, 40% | 8.4, 14.9, 12.5 | 14, 16, 15 |
| Now | 0, 0, 18% | 4.4, 3.8, 6.8 | 23, 23, 43 |

In the last run the host held the processors back for 648 core-seconds, and 17,027 of the flood's results were late. That run was not traced further.
In the others p99 is still 1.3 to 1.9 s above that of a cluster with no flood. All roles shared the machine's cores with the generator, so sending took 0.3 s, and stacks and seals were slower.

## What failed

| Tried | Result |
|---|---|
| Every light version with a target of at most 2 s is in line, even if that is the cluster's | Some worlds with a target of 2 s and many versions refused light tenants. The fixed costs of going first took their room |
| A light version's requests never overflow | World 1018 left a prover idle. A tenant's work on that version still counts now, unless the version is in line |
| While standard work is behind, the cluster's target counts as in line too (1a1728fa) | With a zone lost beside a standard flood, p99 at the default target fell from 19 s to 3.6, and busy answers from 16% to none. But on a slow machine it was live work that had put a file behind, and going first then starved the file. **So that case is cured only for in-line names** |
| An in-line batch that waits for its pacer holds later batches back, as other batches do | It always comes first. In one world others waited for 470 s, with the rule above. That ended once it held none back, and the rule above gave way to work near its deadline |

**Also open.** A new scheduler queues the open requests before it knows any price, so none overflows. After an election in a live flood, calls at the default target waited 75 s. In-line calls did not.
