# C10: admission left no slack for the loss of the fastest prover

**Who found it.** An independent review of 09d26a3, in the simulator.

**How it showed.** With a full queue, the loss of one of two equal provers made up to 12% of the open requests late. The loss of one of 8 cores, beside one of 2, made 55% late and failed 17%.

**Cause.** The marks ignored how the capacity is spread.

**Fix.** The backlog is bounded by what the other provers could finish (`survivable`, in `headroom/limits.go`). The bound gives way to what batching itself keeps waiting under a light load: twice the target latency, and the versions' fixed costs.

| Cores of the two provers | p99 after the faster is lost, at worst of four moments |
|---|---|
| 2 and 2 | 68 s |
| 4 and 2 | 76 s |
| 8 and 2 | 83 s |
| 8 and 1 | 96 s, which is late |
| 12 and a half | Over 180 s |

No request fails even then, because none does while the provers are working through late batches (`expire`, in package `plan`).

**Tests.** `TestTheLossOfAnyOneProverMakesNothingLate`, `TestABacklogThatIsBeingWorkedOffFailsNoRequest` and `TestAnUnevenFleetTakesALightLoad`, in `internal/role/scheduler/plan`.

**What is still open.** The last two rows are late. Admission could cure them only by refusing a light load. A light load keeps about a target latency of work waiting, and a twenty-fifth of the capacity needs too long for that. `TestTheLossOfNearlyAllTheCapacityMakesNothingLate` is marked as expected to fail. A longer target deepens the floor: in world 31240 with slow seals, whose target is 20 s, the loss of four fifths of the capacity left results 400 s old.

**Fixes that failed.** A bound with no floor refused light loads. One that gave way to any load under two thirds of the measured capacity let a burst through, and refused a light load in 3 of 200 worlds. One on the heaviest tenant alone let forty heavy tenants fill the reserve. One on every tenant left too little reserve beside a single flood, in world 20. So the reserve is bounded only while a second tenant holds over half as much as the heaviest.

**Cost.** A fleet in which one prover has over a third or so of the capacity queues less, and so answers a burst with busy sooner. With 8 cores beside 2 it queues about 11 s of a heavy tenant's work, in place of 40.

**Narrowed since.** A light load now gets extra room from its gateway, so the floor need only fit the quickest batches. With 8 cores beside 1 the worst p99 is 68 s, where it was 94. With 16 beside 1 it is 101, where it was 167.
Those fleets deliver less under a flood: 0.78 and 0.70 of their capacity, where they had 0.85 and 0.79. That is why we stop here: the small prover needs 17 s for each second of backlog, so it can cover 5 s, and batches that short are mostly fixed cost.
Under a target of 67 s the lower floor halved the throughput, so a target of over half the deadline has no such bound.

**Narrowed again.** The floor was not what held the backlog of 16 cores beside 1. The planner took the small prover for 11% of the fleet, where it had 6%, and after the loss it forecast 58 s for about 95 s of work.
We think that messages hide its slowness on the short tasks that it gets. So a spare share of under an eighth now counts for half (`survivable`).

| Cores | Worst p99 after the loss, before and now | Results a second in a flood, before and now |
|---|---|---|
| 8 and 1 | 72 s, 72 s | 953, 886 |
| 16 and 1 | 105 s, 71 s | 1,488, 1,330 |
| 32 and 1 | 157 s, 76 s | 2,116, 1,774 |

`TestTheLossOfNearlyAllTheCapacityMakesNothingLate` now passes. **World 31045 still fails**, and is the marked test. It loses half of its capacity, and half a minute later 85% of the rest.
Its backlog of 33 s was allowed by the floor, which grows with the fixed costs of its thirty versions. Without that floor they are refused on a healthy fleet ([W1](fixed/W1-many-versions-counted-as-a-flood.md)).

Since a restarted prover keeps its measured speed, that world draws other faults, and passes. The marked test now fills its queue and kills its two fast provers itself.
