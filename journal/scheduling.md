# When to close a batch, and how much to admit

`docs/design/scheduling.md` says how the scheduler works. This is how it got there. *Simulated* figures come from the cluster in
`internal/role/scheduler/plan/sim_test.go`, whose model costs 27 core-seconds a batch and 0.0148 a row. *Real* figures come from
`sliceproof bench` on a 32-core machine that other work was loading to between 50 and 140 runnable threads, so they show
behaviour and not speed.

This page is of the first planner. [The present one](target-latency.md) counts work, and aims for a target latency.

## The problem

A batch pays its fixed cost whatever its size, so cost per result is decided by how full batches are, and the deadline by
how long they wait to fill. The two pull against each other, and admission has to agree with whatever batching then does.

## Options

**Close whenever nothing is in flight**, as the first design had it. At 35 requests a second and 5 s a batch that is 175
requests in a class of 512: 0.2 core-seconds each (estimate). Waiting for the largest class that fills in time gave 0.031
(simulated). So only a *pause* in arrivals closes a batch early. The pause is judged from the queue's own gaps, not from a
running average of the rate: a client that sends a burst and waits for its results would look like a slow steady flow to
an average, and be kept waiting.

**Admit if any class could finish the request in time.** Not built. Under overload the smallest class is always the first
to say yes, and the cluster would prove nothing but batches of 16. Room is counted in the one class that can be sustained,
as a fluid, so that it appears evenly. Simulated at ten times capacity: 97% of capacity delivered, p99 74 s, every batch full.

**Believe provers' cores.** They are untrusted, and honest ones are wrong too when they share a machine. Only the scheduler's
clock counts. The one thing taken on trust is that some provers share a host, which can only lower the estimate.

**Fair shares by a quota for each tenant** would need a count of who is active, and strand what the quiet ones don't use. A
threshold that rises with what the tenant holds needs neither.

## What went wrong

The simulation passed at its first run. Real runs found all but the third of these, and each now has a test
that failed before.

1. **Nothing but batches of 16**, 98% refused, 3.5 core-seconds a result (real, 60M, 400/s). A class was ruled out if any
   of its tasks was predicted to need more memory than a prover offered. When a join came to need more than that in *every*
   class, only the smallest was left. The first guess was cold trial times, but the saved times showed that they were
   fine. Now a class that needs little more than the smallest is allowed.
2. **Lateness bred small batches.** With a backlog, the smallest class is always the least late for the few requests that
   are queued, and it closed at once because it was full. A real overloaded cluster of 3 one-core provers made batches of
   4096, 2048, 1024 and then 128. Three changes were needed, each uncovering the next: count those who will join during the
   backlog; keep a small batch open while the provers are busy; and plan the *rest* of the queue in the steady class, since
   otherwise putting off one large late batch always seems best. Simulated, when the provers suddenly run at a third of their
   speed: 0.087 core-seconds a result with the first, 0.105 with the first two, and 0.079 with all three.
3. **A slowdown was believed only of the class that suffered it.** The others kept their old times, so the scheduler moved
   to them and admitted too much: p99 145 s in that same simulation. Now old times lose half their weight in 15 s, not 60,
   and classes borrow more from their neighbours: p99 112 s, which is the work that had been accepted before the slowdown.
4. **Light tenants were refused in a surge** (real: 216 of the smallest tenant's 499). A threshold in proportion to the
   heaviest tenant makes all the others look alike beside one giant, and the reserve was narrower than the noise in the
   forecast. Simulated with speed wandering by a fifth: 4.6% of light tenants' requests refused, 3.5% with a step at the
   mean added to the threshold, and none with the reserve widened from 7% to 12% of the deadline.
5. **After a slow spell the cluster stayed at 16 rows** for two minutes (real, 60M, a deadline of 30 s). Classes borrowed
   times from each other by the ratio of their rows, so 128 was far from 16 and kept the time of the worst moment, although
   the two are the same work. Now classes below 512 rows count as near. Simulated, in the two minutes after a sixfold
   slowdown had eased to threefold: 5,579 results and 754 failures before, 13,554 and none after.
6. **A long queue was nibbled at** (real: 50 provers, when an overload stopped). With nobody joining, an option's cost is that of
   the whole queue, and a smaller class was taken if within 5%. One batch of 16 is always within 5% of 50,000 requests, and so is the
   next. No test had stopped an overload with more queued than fits in the batches in flight. Now, with no flow, the cheapest is taken.
   Simulated: 88,340 of 144,068 accepted requests failed before, and none is late after.

In a real failover the successor forecast 88 s for a batch that took 39, and refused accordingly: the saved times were from
a slow spell a minute and a half earlier. They are now saved whenever they have moved by 15%, at most every 20 s. An
independent check also saw ten seconds of refusals after a takeover at 80% of capacity. The successor was counting the
proofs that provers had kept as work still to do, and no longer does.

Two changes were tried for processors without AVX-512, where joins take half of a batch's time, and dropped. Simulated, on 8
provers of 4 cores under overload: planning for less of a straggler's delay delivered no more, and took p99 from 74 s to 86;
giving a join two slots on top of that brought p99 back, and delivered 1% less.

## What it does now

| | p99 | Core-seconds each | |
|---|---|---|---|
| 400/s from cold, 8 provers of 4 cores, 1 task in 200 stalled | 52 s | 0.017 | simulated; none refused, no padding while the load lasts |
| 35/s, and then a step to 400/s | 63 s, 58 s | 0.031, 0.019 | simulated; none refused |
| 80% of capacity, without and with stalls | 42.3 s, 43.0 s | 0.017 | simulated |
| The same, the scheduler and a tenth of the provers killed | 41 to 46 s | 0.017 | simulated, at seven moments; none refused or failed |
| 60M at 400/s, stalls, the scheduler and a prover of 8 killed | 77 s | 0.034, all roles | real; none late or failed, but 11% refused: other work left it too few cores |
| 30 times capacity, 64 small slices, stalls | 82 s | | real; none of 20,333 late, gateways under 370 MiB |

## A thousand provers

A batch has as many tasks however many provers there are, so only heartbeats grow.

| The scheduler's cost | Cores | |
|---|---|---|
| The state machine, 1,000 provers, 400/s | 0.006 | simulated, with task times in place of proving |
| 1,000 provers polling over mutual TLS | under 0.6 | real; counts the provers' ends too |
| Verifying 75 proofs a batch | under 0.4 | real: 7.7 s by the clock on the loaded machine, at one batch in 20 s |

The second row later read 0.85 to 1.02, and we looked for what we had broken. Nothing: side by side, f6da693 took 0.98, 0.93 and 0.80, and the later code 0.90, 0.93 and 0.80. It was the machine.
Measured apart, with tasks flowing, the scheduler takes [about half a core](earlier-performance.md#a-thousand-provers-simulated). Its profile is flat: HTTP/2's goroutines, their waking and system calls
are most of it, decoding a twelfth, and verifying 6%. Only fewer polls would cut it much, and they are how a prover and its scheduler notice each other's loss, so it was left.

What would saturate first is the scheduler's network when a version is published, since every prover fetches it from there.
Under load we expected it to be the bound on open requests, then 160,000: 200 simulated one-core provers delivered 67% as much a core as 50 did.
On real machines it was the scheduler's own cores, and the table's last row no longer holds: see [many-machines.md](many-machines.md).

A join of the 60M model received 5.1 MB of proofs on average, and provers sent 78 KB a result in all (real).
