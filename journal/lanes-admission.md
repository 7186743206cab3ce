# Lanes: admission, the queues and the batcher

## The problem

0.3.0 had eight tests of "in line". The planner's went by a flag of the whole version, which could change after a request was accepted ([LIM4](bugs/fixed/LIM4-one-tenants-burst-takes-all-out-of-line.md)). A target of 1 s for the whole cluster put nothing in line.
A gateway spent the lane's room at a price that was mostly memory. Unless it says otherwise, each figure here is from the simulator, which has no real store or gateway, and leaves out the answer's way back. `BenchmarkFullSize` has 24 provers in three regions.

## One decision

A gateway decides the lane, from four numbers in each version's terms. In-line requests have a queue of their own, and only they close in convoys.

| Question | Tried | Result |
|---|---|---|
| How do versions share the lane? | A dynamic threshold on one pool | When a price rose the pool went negative, and every version lost the lane: 38 calls were refused |
| | That, with an equal part that is always kept (79d9575e) | At 2.7 times the peak, 258 cheap calls left the lane in one seed of eight |
| | **Max-min fairness, by the scheduler** | None did, in eight seeds |
| What does a flood keep? | Whatever fits | A flood of the 60M model kept a part, and cheap calls had a p99 of 3.3 s |
| | **Nothing, once its ordinary part overflows** | 1.4 s, with the pool of the first row |
| What does a short target of the cluster mean? | Every version is in line | Eight of the tests' worlds failed. Dozens of versions' small batches starved all other work |
| | The cheapest versions, up to half of the provers' time | Three worlds of those failed |
| | **All versions if they fit into half, or else the cheapest up to a tenth.** Quiet ones are left out, and the others' batches grow beside a backlog | None of them fails, but see below |

The lane's prices go by the provers' speeds, and not by the throughput that they have shown. That replaces the rule which forgave a pacer's debt while half of the provers were idle.
The promotion of live work past a flood that is behind stays, but as a term of the grant. It now begins one target earlier, since it can no longer move what has been accepted.

On real processes, with one prover of two threads, LIM4's light tenant now has a median of 1.3 to 1.6 s beside a flood of its own version, and 1.4 to 1.8 beside a twin's. 0.3.0 was reported with 2 to 4.5 and 1.0, on a quieter machine. We did not time them in turn.
**A decision that is made once has a cost:** a flood's first 0.7 s of rows stay in line, and on that prover they delayed the light tenant for 4 s.

## What held the rate back

| At 2.7 times the peak, for 100 s | Standard lines refused | Provers busy |
|---|---|---|
| 0.3.0's planner | 210,000 | 81% |
| With the lane, where the 60M model stays in line | 427,000 | 80% |
| **Short tasks no longer hide long ones** | 0 | 82% |
| With the provers' lanes too | 0 | 88% |

The capacity is the highest throughput that the provers have shown, in the last 128 tasks. Beside in-line calls those span under a second, so no long task lay inside, and the capacity stuck at under half of the truth. In-line work then seemed to take 85% of the time, and files were refused.
Loads are also kept as work now, and not as fractions of a capacity that has since grown. That was not measured by itself. No live call was refused in any of these runs.

On real machines of an older kind, the 60M model's 1,500 live requests a second then seem to have just passed the lane's 14%: the log had two more batches of 22 to 128 rows in each second. So the lane now grows by the rows that have been coming for half a minute, up to 28%.

The first 15 to 25 s still deliver less than is offered. That is mostly Little's law: a thrifty batch of 8,192 rows stays with one prover for about 10 s.

## Convoys

| 2,400 calls a second | p99, s | Stacks a second |
|---|---|---|
| At 1 s, in 0.3.0 | 0.88 | 9.6 |
| **A margin of four deviations, and half as much again for the answer** | 0.83 | 11.3 |
| At 500 ms, open for 0.6 of the way, as before | 0.76 | 17 |
| Open for 0.15 of the way, if the provers can afford it | 0.66 | 43 |
| That, with lateness priced as under a target of 1 s | 0.66 | 43 |
| **Open for 0.2 of the way** | 0.68 | 31 |
| At 1 s and the peak, if busy provers may afford it too | 0.83 | 29 |
| **If only idle ones may** | 0.83 | 16 |

A target of 250 ms gave the same stacks as one of 500 ms. On six provers the wider margin costs 6% of the provers' time. A margin of 3.5 deviations saved only a fourth of that, and failed two tests.
On real machines in three regions, calls alone then had a p99 of 0.80 to 0.86 s at 1 s, and 0.70 to 0.78 s at 500 ms. The open batch was 55 ms of a median call's 550, so **the rest of the way to 0.6 s is not the batcher's**.

## Live notes

Beside in-line calls and a flood of files, on slow provers, live notes with a target of 10 s had these p99s in eight seeds.

| | p99, s |
|---|---|
| 0.3.0 | 10.6 to 22.7, and some refused |
| The tenants' budget follows a name's longer target | 10.2 to 21.8, and none refused |
| A flood that is behind is postponed, due time and all | 10.7 to 12.0. But its tasks then shared no cores, and another test had calls refused |
| Only its place in the order moves | 10.2 to 12.6 |
| **That, and a live batch allows for the time that in-line tasks take** | 8.5 to 10.4, with [PRF6](bugs/fixed/PRF6-a-receipt-showed-another-tenants-length.md)'s fix |
| The last without postponing | 8.4 to 12.6 |

On real provers, live notes also stayed open for all 10 s beside idle provers, while the pacer was in debt. Releasing every such batch in time to be proved let padding take over half of a cluster, and made one cold flood of 24 late. So only a name with a longer target than the cluster's is released early: 11.6 to 12.3 s became at most 11.4, in a test of twelve dear versions.
Before that last change, the scene on 32 quiet threads had p99s of 11.3, 9.7 and 9.6 s, and under 1 s in line.

[An earlier stage](cheaper-tokens.md#live-notes-beside-files) turned postponing down, since it spends the slack for a lost zone. That cost is real: the slowest file took 50 s, against 44 without. It is spent only while the flood is already behind, and ends once any work would miss 86% of the deadline.

## What is left

- **The planner did not shrink.** Without tests it has about 13,930 lines, against 13,707 in 0.3.0, with all of this stage's changes. Its functions that return only yes or no fell from 158 to 152. The batcher lost 61 lines, while the lane's terms added 84 to `headroom`, and `admission`, which is not counted, grew by 85.
- **Seeds 31000 to 31199 of `make check-worlds` are no longer unseen.** Their 88 worlds with a target of 2 s showed the faults behind the last row of the first table. Two still fail, `TestWorldsWithClasses` 31061 and 31178: the pacer holds an in-line batch beside an idle prover.
  Both passed once `heldFor` let a batch that is past the cluster's target take an idle prover. That came too late for the full tests, and is not merged. The other 800 seeds were not run.
