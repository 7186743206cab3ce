# The scheduler and the sealers as roles of their own

**The problem.** An elected gateway scheduled, sealed, refereed and imported, in the 2 GiB and the cores that also served the public. So it made one seal at a time, resigned if that was slow, borrowed its tenants' memory for
a model, and asked clients to go elsewhere. Four bugs were left beside those guards (W1, K5, T51, T54), and at 500 requests a second over 200 versions a quarter were refused while the provers were 4% busy.

## How a sealer gets its work

| Option | Outcome |
|---|---|
| A prover with another certificate, whose seal is one more node of the batch's tree | It shares the polls and the planner's copies. But each task there belongs to one batch of one loaded version, and is judged as if it might be a lie. A seal needs no model, and will cover many batches |
| Sealers listed in each scheduler's configuration | None could be added without a restart |
| **Sealers greet every scheduler with their address and slots, and each task is one call to them** | `sealers.Do` has the retries and copies for any kind of task, in about 300 lines. The planner needs only the slots and the time of a seal. The scheduler must be able to dial the sealers |

A sealer has no way to the stores. It fetches a disputed model from the scheduler, as provers do. For an import the gateway pipes the upload to it, and the sealer sends the file back before the compiled model.
That moves the file twice, but nothing is stored of an upload that is refused, and the gateway holds one piece at a time.

The planner first measured only how long a batch held up the next. That can never find more sealers: it closes batches no faster than it has seen them leave. So it is told the slots.

## The election

The aim was that a scheduler keeps its office only while most gateways reach it, and it is idle or finishing work. Neither half works as it stands.

- With two gateways and one dead, no scheduler has most, so each would resign for ever.
- Beside slow provers, or one batch that can't be proved, none finishes work. Each election would throw away tasks that were nearly done.

So schedulers are compared, and only the better one takes over. That needs standbys to know whom they could serve, hence the greetings: one small call a second from each node to each scheduler.
Counting provers would let anyone with the enrolment token depose a scheduler, by greeting only its rival under many names. So they count as some or none, [unless the elected one is halted](bugs/fixed/YC5-one-useless-prover-kept-a-cut-off-scheduler-in-office.md). "Finishing work" is kept for what only the scheduler can be at fault for, its writes.

## Measured

Each is one run, on four cores that other work shared.

**W1, on real processes.** Sixteen small versions, 684 requests in 90 s, a deadline of 30 s, and one prover. One core had the gateway and the store, and later the scheduler too.

| | The other three cores | Refused | Median | Worst | Gateway's peak memory |
|---|---|---|---|---|---|
| 0.1.0 | The prover | 141 | 12.2 s | 25.3 s | 513 MiB |
| With the roles | One for the prover, two for two sealers | 4 | 7.7 s | 14.4 s | 149 MiB |

The one core of the prover was then the limit, so seals seldom overlapped. That many at once serve more is shown only in simulation. The scheduler took 129 MiB, and each sealer about 370.

**The pause in results** at 8 requests a second (`edges.py takeover`) was 2.8 s when the scheduler was stopped, 4.3 s when it was killed or paused, and 3.5 s when it was cut off. One that stops gives up its office at once,
but its tasks in flight are done again, so the aim of 1 s is not met.

**200 versions on 48 simulated provers.** `Prover.Has` searched a list, in a quarter of the planner's time. With maps there and in the catalog, a quarter of a second's traffic takes 7.9 ms, from 11.7 (`BenchmarkTwoHundredVersions`).

## What remains

- **The probes of the bucket stay**, and [a part of S86](bugs/fixed/S86-a-scheduler-without-the-bucket-is-replaced-slowly.md).
- A scheduler that is starved of processor time, but ticks within 10 s, kept its office, until [KN24](bugs/fixed/KN24-a-starved-scheduler-kept-its-office.md) was fixed.

Zones, added nodes and a quicker handover [came later](routine-change.md).
