# Lanes in the prover, and the time of small proofs

## The problem

At 2.7 times the peak, an in-line call's forward pass took 42 ms where it computes for under 10, its slices 118 and its stack 143. The 60M model's live calls had a p99 of 3 s in the first 20 s, and 1.9 later.
A prover knew only which tasks yield. Those paused whole, at their next challenge, so an in-line task first shared the cores and then left most of them idle.

All figures below are from six threads of a Xeon, on a machine with a load of 30 to 70 on its 32. So the variants ran in turns within one process, and times that are in different tables can't be compared. A stack has three members.

## Cores

A small proof is 200 to 350 loops of about 0.2 ms. One call of a bulk proof's loop lasts for milliseconds. So helpers that turn to the newest loop, as they did, come too late.

| A stack beside two slices of 8,192 rows, in ms; three runs | Median | Slowest | The slices, s |
|---|---|---|---|
| Alone | 111, 115, 132 | 130, 159, 154 | |
| Sharing the cores | 188, 169, 211 | 339, 300, 319 | 5.2, 3.7, 4.1 |
| **The slices lose their helpers meanwhile** | **142, 81, 124** | **177, 99, 187** | 5.6, 3.2, 4.3 |

Beside one slice of 2,048 rows, whose calls are shorter, sharing was nearly as good: 110 and 134 ms, against 92 and 85. A pause at the next challenge gave 97 and 94, and left the slice a tenth slower than the limit did.

So an in-line task keeps two, four or eight cores free of helpers, by its size. Other tasks go on with the rest, and with one thread each at least. Trials, recomputing, loading and warming are all bound so.
Only while in-line tasks take more cores than the prover has, as on a prover of one, do the tasks that have time stop. So nothing that is due can starve.

| Option | Verdict |
|---|---|
| **A limit that loops find by the goroutine's profiler labels** | Chosen. It needs two functions of the runtime that Go keeps for `linkname` |
| A context for each of about 80 loops | Not built. It would change most signatures of the proof system |
| Stopping a loop's caller too | Not built. The caller may be making a key that the in-line task waits for. Even a limit must be lifted then, which `parallel.Once` does |
| Bulk work on threads of low priority | Not built. It would waste no core, but any other process of the host could starve those threads, and with them the collector |

**Go hears the network only every 10 ms while all its threads compute.** An in-line call passes a prover's socket about six times. The prover now has three threads more than cores, and its loops leave those alone.

| Beside two bulk slices; eight turns | A message waits: mean; p90, ms | The slices, s |
|---|---|---|
| As many threads as cores | 7.3; 19.2 | 16.2 |
| Spare threads, and two helpers fewer than cores | 0.5; 2.0 | 16.3 |
| **One helper fewer than cores** | **0.6; 1.7** | 17.3 |
| As many helpers as cores | 0.6; 1.8 | 16.5 |

The slices' times are within their noise. In one earlier run, not in turns, two helpers fewer had cost a fifth, so we chose one.

## The first minute

We had guessed at cold keys. Once a prover has warmed a small version, its first batch costs only 15% more. These were the larger causes. Touching a fresh gigabyte took 2.7 s in this virtual machine.

| Cause | Measured | Now |
|---|---|---|
| A key's fourth proof made it whole | The 60M model's slices of 256 rows took 2.6 s and 9.1 core-seconds, where they take 1.0 and 4.0. That came again on each prover, and after ten quiet seconds | Keys of 64 MiB or more are built in the background |
| Bulk tasks took every page that had been touched | While two slices grew to 5 GB, the stacks beside them were handed 380 and 870 MB of fresh pages | None, since tasks that yield have regions of their own. No gain in time showed here, where the host had those pages at hand |
| A member's key was whole only from its second use within 10 s | A stack took 146 to 158 ms without, and 110 to 124 with | In-line keys are whole at once, and stay for two minutes |
| The collector ran at its memory limit, and so gave pages back whenever a task allocated | 0.3 to 0.7% of three provers' time at full size, before those pages were touched anew | It goes by a percentage. Not timed again |

## Small proofs

We timed each loop of the proofs, and the serial work between the loops. These are ms before the changes, and the slices are three in turn.

| | Serial | In loops | The loops' work | Of which sum-checks: time; work |
|---|---|---|---|---|
| Slices | 50 | 43 | 88 | 18; 28 |
| Stack | 18 | 77 | 237 | 29; 70 |
| Seal | 16 | 53 | 182 | 16; 48 |

Hashing and encoding use five threads of six. The sum-checks use two or three, since their rounds are short and their last rounds have one block.

| Medians of 30 turns, in ms and core-ms; four units | Slices | Stack | Seal |
|---|---|---|---|
| Before | 145 / 290 | 129 / 405 | 85 / 252 |
| A loop's caller waits awake for its helpers | 134 / 296 | 125 / 401 | 79 / 255 |
| **And helpers wait awake for 30 µs** | **134 / 323** | **116 / 429** | **74 / 264** |
| For 120 µs | 134 / 400 | 114 / 497 | 67 / 293 |
| A second run: before | 157 / 293 | 138 / 414 | 89 / 245 |
| **As built** | **148 / 306** | **129 / 410** | **82 / 244** |
| **And smaller pieces of the constraints** | **141 / 312** | **127 / 412** | **78 / 256** |

Our first test of spinning, in separate processes, showed no gain, as [an earlier one](stack-speed.md#threads) had. The machine's drift hid it. Smaller pieces of the lookups gained nothing. Those of the products gained 2 or 3%, and were left out, since large proofs share them.

**SHA-256 ran a hundred times slower now and then.** On Intel's processors it does so after the runtime has preempted the thread, until the vector registers are cleared. A stack's 430 KB then took 40 ms, and a seal hashes them twice: 3.6 ms on average.
The seal and the prover now clear the registers first. The seal also derives its masks beside its run, which is 1.5 ms by the profile.

## Live notes

`bench --scene notes --duration 45s` ran three times on the 32 threads. Other work wanted them too, so that 50 to 110 threads were ready to run. **None of the runs can judge the 10 s, and none met it.**

| | Live notes: median; p99, s | Refused, of 121 | Notes in files proved, of 130 | In line: median; p99, s |
|---|---|---|---|---|
| 0.3.0 | 17; 25 | 11 | 0 | 1.3; 2.8 |
| These changes, with the old dispatch | 19; 37 | 11 | 80 | 1.4; 2.2 |
| And the new dispatch, on a somewhat quieter machine | 11; 17 | 1 | 130 | 0.9; 1.8 |

The provers' logs do show why half of the threads were idle.

- Each prover had a note's task for 85 to 99% of the time. For 34 to 38% it also had an in-line task, which uses two to four threads. In 0.3.0 a stack, or two such tasks, paused the note's on all five. That is mended.
- One task fills only 70% of its threads. Four slices of two notes of 384 tokens took 2.5 s and 10.5 core-seconds on six. Keeping the threads awake would save 6% for 3% more processor time, and is not done for these.
- Beside idle provers, four live batches stayed open for 9.5 to 10 s, which is their whole target. By reading, the pacer held them, and lets a batch go only when its target is spent.

## What stands in the way

- **The limits of 5 ms for a stack and 9 for a seal are out of reach with these proofs.** A stack of three is 250 to 290 core-ms here and a seal 200 to 220, so even eight perfect threads need over 30 and 25. A third of that is hashing, at its kernel's limit.
- **At full size the gain did not show.** That run had eight threads of a Zen 4, and the one before it a Zen 5. An in-line seal took 70 ms and about 230 core-ms, of which 4.4% was waiting awake.
  On the seal's own thread, committing was 24% of the time, the constraints 20%, the bus 17%, running the circuit 10%, and grinding and the queries 6% each. A seal of two units costs nine tenths as much as one of three, so smaller stacks shorten only the stack.
- **No serial part is large.** The largest are the lookups' small layers, with 6 ms in a slice, and running the seal's circuit, with 6. We count 2 to 4 ms each for splitting the constraints' last rounds by columns, for keeping a seal's wiring, and for keeping the members' whole trees. None was built.
- **The verifiers are serial, and were not changed.** A seal takes 5 ms here, of which 1.4 is one chain of hashes. A stack takes 9.
