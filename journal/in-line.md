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

**Between regions** the figures from a quiet machine are in the next section.
One run of 3ea7f577 on four crowded cores, with two models at 20 a second, had a p99 of 1.9 s and sent 142 KB between regions for each result.
When the scheduler's region was cut off, the worst wait was 6.5 s, nothing was refused, and service was normal after 6.2 s.

## 3ea7f577 against e7e6fcd9

These are from a quiet machine with 32 cores of an AMD EPYC: three runs of each commit in turn, each on a new cluster. A cell lists the runs in their order.
3ea7f577 was built with Go 1.26.8, and e7e6fcd9 with Go 1.27.3, so a difference includes the compiler's. `make demo` passed at e7e6fcd9, in 5 s.
**In every run, every request was verified: none was refused, failed, lost, late or wrong.** No run was left out.

### The 60M model

Each commit ran its own `bench`, which offered 23,819 requests. That of 3ea7f577 gives no p99.9.

    sliceproof bench --model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s

| | 3ea7f577 | e7e6fcd9 |
|---|---|---|
| p50, s | 3.14, 2.80, 2.83 | 2.83, 2.79, 2.65 |
| p99, s | 7.42, 6.44, 4.99 | 4.53, 3.90, 3.62 |
| p99.9, s | | 4.83, 4.00, 3.73 |
| Worst, s | 7.71, 7.12, 5.53 | 4.86, 4.03, 3.75 |
| Core-ms a result | 43.8, 39.1, 34.6 | 34.5, 34.2, 31.3 |
| Bytes stored a result | 889, 866, 756 | 763, 759, 754 |
| KB between nodes a result | 48.4, 47.7, 44.1 | 42.4, 42.8, 41.4 |

p99 is lower in every run. The cost's median is 12% lower, but that is less than the range of 3ea7f577, and both commits grew cheaper from run to run.
The host held the processors back for 19, 6 and 1 core-seconds under 3ea7f577, and for 4, 5 and 1 under e7e6fcd9, over this load and the next together.

### In-line calls, on one site and between regions

From here on the driver is that of e7e6fcd9, and `OLD` is the program of 3ea7f577. Each run offered 8,937 requests after its warm-up.

    sliceproof bench --scene in-line --duration 30s [--program OLD]
    sliceproof bench --scene in-line --round-trips 30ms,50ms,70ms --duration 30s [--program OLD]

| | One site, 3ea7f577 | One site, e7e6fcd9 | Regions, 3ea7f577 | Regions, e7e6fcd9 |
|---|---|---|---|---|
| p50, s | 2.00, 2.06, 2.11 | 1.99, 2.02, 2.00 | 2.13, 2.21, 2.07 | 2.16, 2.54, 2.08 |
| p99, s | 2.68, 3.55, 3.48 | 2.63, 2.65, 3.36 | 3.09, 3.10, 3.49 | 3.32, 3.37, 2.94 |
| p99.9, s | 2.84, 3.87, 3.77 | 2.82, 2.84, 3.78 | 3.37, 3.40, 4.02 | 3.67, 3.71, 3.09 |
| Worst, s | 2.90, 4.02, 3.86 | 2.90, 3.00, 3.93 | 3.45, 3.49, 4.17 | 3.87, 3.83, 3.23 |
| Core-ms a result | 35.3, 36.1, 38.7 | 33.9, 37.5, 36.4 | 27.8, 27.7, 26.6 | 28.7, 28.7, 27.1 |
| Bytes stored a result | 1,154, 1,130, 1,133 | 1,158, 1,152, 1,154 | 1,339, 1,294, 1,338 | 1,319, 1,187, 1,339 |
| KB between nodes a result | 84.5, 83.8, 86.2 | 77.2, 84.9, 87.6 | 62.8, 63.2, 62.4 | 61.9, 67.6, 61.6 |
| KB between regions a result | | | 16.4, 19.3, 14.9 | 17.9, 19.0, 17.8 |
| The scheduler's region | | | a, b, a | a, a, a |

**No gain shows here, and the median is twice the target of 1 s.** The ranges overlap in every row. Between regions the medians of p99, cost and bytes between regions are 3 to 9% worse.
The stores' leader was in region a when each load began.

Each cell below is the milliseconds of a median request, and of the slowest 1%, at e7e6fcd9.

| Step | One site, run 1 | Run 2 | Run 3 | Regions, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Send | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 1 |
| Record | 134; 157 | 132; 157 | 133; 140 | 216; 235 | 345; 394 | 220; 240 |
| Open batch | 272; 502 | 245; 376 | 255; 301 | 429; 660 | 393; 541 | 434; 795 |
| Forward pass | 5; 127 | 5; 27 | 7; 3 | 14; 5 | 17; 63 | 18; 35 |
| Slices | 74; 70 | 73; 128 | 72; 64 | 159; 138 | 151; 348 | 154; 217 |
| Waiting for a stack | 339; 528 | 305; 513 | 300; 408 | 224; 515 | 281; 548 | 203; 459 |
| Stack | 781; 887 | 865; 1,063 | 851; 2,245 | 556; 1,213 | 639; 821 | 509; 693 |
| Seal | 316; 356 | 334; 382 | 325; 348 | 267; 394 | 264; 317 | 247; 266 |
| Store | 21; 23 | 24; 31 | 22; 16 | 131; 159 | 339; 340 | 130; 133 |
| Answer | 42; 52 | 38; 43 | 37; 37 | 164; 178 | 112; 141 | 164; 168 |

On one site, the stack and the wait for it take more than half of the time. In the second run between regions, recording and storing took 0.3 s more than in the others. That run was not traced further.

### A region loses its power

The scheduler's region goes at 20 s, and stays away. Each run offered 13,354 requests. Unless a row says otherwise, its waits are of the 8,000 or so that had not ended by then.

    sliceproof bench --scene region-lost --duration 45s [--program OLD]

| | 3ea7f577 | e7e6fcd9 |
|---|---|---|
| The region had the stores' leader too | yes, yes, no | no, yes, yes |
| p99 before the loss, s | 3.13, 3.04, 3.18 | 3.06, 2.95, 3.31 |
| p50, s | 2.66, 3.25, 2.86 | 2.46, 2.90, 2.58 |
| p99, s | 9.24, 10.07, 8.81 | 5.74, 7.93, 7.42 |
| p99.9, s | 9.58, 10.68, 9.33 | 6.10, 8.53, 8.98 |
| Worst, s | 9.62, 10.88, 9.48 | 6.23, 8.79, 9.13 |
| Normal after, s | 4.9, 5.8, 3.3 | 1.0, 3.9, 2.1 |
| Core-ms a result, whole run | 25.5, 22.8, 26.6 | 27.4, 26.8, 25.5 |
| KB between regions a result, whole run | 11.5, 13.6, 16.7 | 14.0, 12.4, 11.2 |

Compare runs that lost the same leaders. With both lost, the worst wait fell from 9.6 and 10.9 s to 8.8 and 9.1. With the scheduler alone it fell from 9.5 s to 6.2, in one run of each.
"Normal after" goes by when requests arrive, so it is shorter than the worst wait: requests from before the loss may still be waiting then.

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
