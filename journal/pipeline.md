# A pipeline: one forward pass for a live batch

## The problem

A slice's prover runs the slice's layers again, for its witness. A [keeper](keeper.md) spares standard and bulk batches that, but takes as long as one prover needs for the whole batch. Live batches ran the model twice, for 7 to 9% of the 60M model's proofs.

## The decision

Each slice's prover runs that slice's layers on all the rows, in its turn, and keeps the witness. That task is a **leg**. The last leg gives the outputs, and then the slices are proved side by side.

[We had turned this down](strips.md#one-forward-pass-for-every-class), since disputes, copies and recovery go by chunks of rows. They still do. A leg names its tensors chunk by chunk, so the legs together name just what the chunks' runs would.

- **Only the blame is new.** The honest legs after a false one name false tensors too, so the first leg that the truth contradicts is blamed.
- **A leg is never tried twice.** If it is late or fails, the chunks are run as ever, and no batch is pipelined for one target.
- **A prover no longer verifies its own proofs.** That was 2.8% of a small batch. A slice's prover already follows a verifier, whose verdict now counts, and a circuit fails as it runs. The tests of `lower` require the same verdict of both.

## When it is used

The first version (2b5438bb, on `lost/rows-relay-small-batches`) pipelined batches of every class. In the simulator it took a saturated cluster's p99 from 8.3 s to 11.2: a slice waits for one prover, and every leg waits its turn. So a batch is pipelined only if all of these hold.

| Condition | Why |
|---|---|
| It is live | Others have a keeper |
| The run is at least 5% of its work, and more than its legs' messages | Else little is saved. **So small in-line batches still run the model twice** |
| The legs add a smaller share to its wait than they take from its work | |
| The cluster's load is under 0.6, the version has no backlog, and little work is ahead | Legs and slices would wait for their own provers |
| Nobody has lied lately | |

## What it gains

In the simulator, with a run that is a tenth of a row, 8 provers and a target of 5 s, a result costs 5 to 8% less. The median waits 0.3 to 0.45 s longer, and the p99 0.15 to 0.25 s.

These are three runs in turn on 32 threads of a Zen 3, of `bench --model large --slices 8 --provers 8 --rate 400 --burst 1 --warm-up 8s --duration 25s`. Every result verified. The host was busy during the first pair, and most in the run before the change.

| | Before, 1bdf24aa | After, 2682bfa6 |
|---|---|---|
| Core-ms a result, over all roles | 34.8, 27.2, 26.8 | 26.1, 25.3, 22.2 |
| Of those, provers | 29.0, 22.7, 22.2 | 21.3, 20.6, 18.0 |
| The median forward pass, ms | 241, 228, 209 | 455, 432, 381 |
| The median slices, ms | 953, 775, 720 | 648, 618, 734 |
| Median and p99, seconds | 2.8 and 3.8; 2.6 and 3.5; 2.6 and 3.4 | 2.8 and 3.6; 2.7 and 3.5; 2.7 and 3.5 |

**So a result costs about 7% less, and waits 0.1 s longer.** That includes the verifying and the new predictions. The last run's further gain may be from a coarser cut, since its provers also sent less. No cluster was timed with faults.

## What it found

The simulator's worlds are chaotic, so any change to the planner flips some test. We moved every task's time by under 0.4% on the code before, to tell our faults from old ones.

- World 1955 failed in three of eight such runs. A flood's full batches kept the stores' pacer in debt, and a late live batch waited with nothing being sealed. It now closes.
- A refusal could name a size of bulk job that was then refused too, since padding was not counted.
- **Not fixed:** `TestACheapVersionIsServedBesideItsOwnTenantsFlood` passes by its seed. Of seeds 0 to 23, 16 had a p99 over its 6 s before this change, and 15 after. The worst is 9.2 s.
