# Lanes in the scheduler's process, and at the sealers

## The problem

The planner put in-line batches first, and the process around it did not. One lock, eight tokens for checks, one rate for each prover and the sealers' slots all served in the order of arrival.
We had a CPU profile of the elected scheduler on 45 machines, before the lanes, and timed each step under the lock on one machine with a build that was not committed. Figures from one machine are of four Xeon cores that ran all roles, in one run each.

| On 45 machines, before the lanes | |
|---|---|
| The elected scheduler, at 2.7 times the peak and 17,000 to 19,000 results a second | 39% of 8 threads, at its memory limit |
| Of its time: checking proofs; storing; under the lock; collecting; checking seals; encoding messages | 15%; 11%; 10%; 8%; 6%; 5% |
| Seals that went abroad, at 40 ms more, while the near sealer was under a third busy | 27% |
| A bulk batch, from its closing to its stack | 8 to 12 s |

**So the scheduler's cost for a result is not the limit.** By that profile 27,000 a second need about 60% of 8 threads. It hashes a batch's tree three times, but that is 0.1% of what a result costs all roles, so we left it.

## What each change gains

| Change | Before | After |
|---|---|---|
| **Lines are queued and decided 256 at a time**, and ordinary steps queue for a lock of their own. At 10,000 lines a second: the median step that loads lines | 11.6 ms | 0.3 ms |
| The same: the longest wait for the lock in 10 s | 31 ms | 10 ms, in line |
| **A bulk job is admitted without a grant**, and jobs are counted by tenant. One more beside 10,000, in `BenchmarkOpenJobs` | 2.9 ms | 0.9 ms |
| **An in-line stack is sealed while it is verified.** The scheduler's own time on a call's way, from the steps' medians | 16 ms | 7 ms, by subtraction |
| **A starved scheduler asks to be replaced.** With a sixth of the time that it needs, the next is elected after | 12.6 s | 4.1 s |
| The same: in-line p99 from 4 to 12 s after the fault began | 2.3 to 2.8 s | 0.8 to 1.0 s |
| **Bulk lines borrow the lone requests' unused memory.** Simulated lines a second with the default memory, on 168 threads; on 504 | 18,600; 22,700 | 19,400 to 20,200; 57,000 |

The starved scheduler's gain is also that of [the shorter average](../internal/base/starvation), which was not timed apart. The simulator holds a batch for half as long as the real cluster did, so the memory should count for more there.

These have tests of their structure, and were not timed by themselves:

- Checks and a prover's calls have tokens and a rate for each lane. The gate takes the lane from the attempt that a call names, so a prover can't choose it.
- The news of jobs is taken by a goroutine of its own. An in-line task's input comes with its order.
- Each lane may have half of a sealer's slots whatever the other holds, and has its own timings. A slow timing is forgotten after twenty times its length, where one hiccup cost the near sealer its work for a minute.
- An ordinary seal pauses for in-line seals, and a compilation for any seal, for at most twice the time that it has computed. A compilation used to pause for up to 250 ms at every step. It now goes to a far sealer, and is still skipped for a version that is published.
- A scheduler that uses half of its threads is busy and not starved, and keeps its office. A starved standby does not take over from a starved scheduler.

## On 45 machines, with the lanes

At the peak, a scheduler with a sixth of its time found itself starved after 3.9 s, and its successor served after 6.0. **In-line p99 was 9.2, 8.2 and 2.4 s in the next three periods of 5 s, so the limit of 2 s after 5 is missed there.** The successor's own log was not kept.
Its predecessor's ticks were 3.3 s apart, and the meter took such a wait for the lock as one pause, which counts for a second. A wait for the lock now counts in full, which should save up to 1.3 s.

In the peak's first 20 s the slowest 1% took 0.9 s to reach the planner, while the scheduler's host held it back for a fifth of the run. The loop that follows the stores then took the lock four times for a page, and now takes it once. That this was the cause is a guess.
Neither change was measured there.

## What failed

- **Listing the open requests in eight stretches at once.** A new term's listing of 62,000 took 0.32 to 0.56 s, against 0.45 to 0.72. That was too little for a second kind of cursor, and was not committed.
- **Lending memory to bulk lines on every cluster.** Three provers then had so many lines of a failing version in batches that a small urgent job was refused. Lending now follows the provers' cores, and begins at 64.
- **Counting a standby's held-up calls against it** (ae9352b6). It then did not replace a scheduler whose link was full.
- **A wrong guess: that a starved sealer costs seconds.** On one site, with a ninth of the time that it needed, p99 was 1.4 s for one period of 2 s, before the changes and after. Between regions it was not measured.
- **A wrong guess: that the sealer made a small model's publication take 44 s.** Beside bulk work on four cores it took 6.7 s with 0.3.0, which does not compile at the sealer, and 9.0 s now. The compilation was 1.8 s of that, and the trial's batch and seal 3.6. We could not make it take 44.

## What stands in the way

- **A new term still lists every open request before it proves any**: 0.5 to 1.1 s for 62,000 here, and 3.1 s on 45 machines. Serving in-line requests first needs a second stream from both kinds of storage. It also needs a planner that closes no ordinary batch,
  and provers that keep their proofs, until the recorded batches have been recovered. A standby that follows all the time would need neither, but would decode every request a second and a third time.
- **Some passes over all jobs are left.** A bulk job's admission makes three, which take 0.9 ms at 10,000 jobs. A tick makes several, and took 6 ms at 9,000, or up to 49 ms when the forecasts were refreshed. A grant goes through all tenants, in about 1 ms. An in-line step can wait for one of those.
- **The seal's check, 6 ms, stays on a call's way**, since no result may be stored before it.
- **Replicas share one budget of bytes** for the inputs and results of both lanes, and get no input with their orders.
