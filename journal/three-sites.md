# The peak on 192 cores in three sites

## The question

An eighth of the peak runs on 32 cores. That leaves what only the whole can show: whether one scheduler, three gateways and one leader of the stores carry 10,000 results a second
of 200 versions, what a result costs when batches are eight times as full, and whether the waits hold while a site is cut off or loses its power.

The smallest cluster that answers it is the target's own, 24 machines of 8 cores, and four more for the generators, which verify every receipt and run the model on every input.
Each site has one machine with its store, gateway, scheduler and sealer, and seven provers. All are virtual, on Zen 5, at least 3 ms apart, and their traffic goes through tunnels that take about a core of each busy machine.

## The first run: the results could not be collected

At f5c9bd12, with `load --scene peak --duration 120s`. Nothing was refused, and the provers were half busy. But live results took a median of 7 to 14 s at first, and 240 s after half a minute.
Two generators gave up on 120,000 of their 180,000 lone requests, and the other two were stopped. No answer was wrong.

The stores sent 77 GB, to serve an archive of 0.3 GB. A gateway's cache held 50,000 outcomes, which at this rate is five seconds, and a wait read every segment since its request was accepted.
One that fell out of the cache pushed out what the others needed. A reading took only 2 ms, but each tenant has one at a time, so the largest tenants' queues were thousands long. Each reading that was used verified the seal again.
The client made it worse: it opened a call for each second's waits, about 25,000 in all, which is more than the gateways' memory holds, and one slow proof of consistency held a lock that every result needed.

An eighth of the peak had shown none of this, since the same cache then holds forty seconds.

| Change | Does |
|---|---|
| A gateway remembers which tenants each of the last 1,024 segments has | A small tenant's wait reads only its own segments |
| It remembers which seals it has verified | A segment that is read again costs its trees, and not 25 ms more |
| The cache has 256 MiB in place of 80 | About twenty seconds of the peak |
| The client adds new waits to the tenant's one call | One call for each tenant |
| A checkpoint that is known takes no lock that a call may hold | |

They were made together, and not timed apart.

## The second run

The question is the same, since the first run never came to the waits or to a lost site.
It was at 8cf8201a, which also has cheaper stacks. These machines were Zen 4, 2 ms apart. In both loads every request was accepted and verified, and none was late.

| | Requests | Core-seconds | Bytes | Live p50 and p99: the 60M model | The other busy ones | Standard p99: alone, in files |
|---|---|---|---|---|---|---|
| The peak, 90 s | 900,156 | 0.0119 | 284 | 3.4, 8.3 | 2.6, 4.5 | 30, 50 |
| 110 s, with the scheduler's site cut off after 32 | 1,100,098 | | 248 | 5.6, 12.9 | 3.8, 10.2 | 41, 43 |

Of the 0.0119, provers took 0.0105, sealers and gateways 0.0005 each, and the scheduler and the stores 0.0002 each. The stores sent 4 KB a result, in place of about 65.
In the ten seconds after the cut live p99 was 15 s, and the worst live request took 17. But it then stayed at 6 to 9 s, where it should return to 4, while bulk work filled the provers.

## The third run

Provers now pause other tasks for live ones, and a busy cluster sends small urgent stacks. The simulator says that live p99 is then under 4 s on two zones. Is it, on real ones, and when a site loses its power?

It was at 0a5428e8, on Zen 5. Each load was the peak for 120 s. Nothing that was accepted failed, was lost, was wrong or was late.

| | Refused of 1,200,641 | Core-seconds | Bytes | Live p50 and p99: the 60M model | The other busy ones | Standard p99: alone, in files |
|---|---|---|---|---|---|---|
| The peak | 0 | 0.0084 | 278 | 2.7, 6.2 | 2.3, 4.1 | 29, 28 |
| The scheduler's site loses its power after 30 s | 25,031, none of them live | | 258 | 3.3, 10.8 | 2.4, 9.3 | 37, 45 |

These are the 60M model's p99 for each ten seconds:

    the peak      7.2 6.3  4.6  5.1 3.6 3.6 3.3 4.2 4.0 3.3 3.6 3.3
    power lost    4.1 5.5 12.2 10.7 5.0 4.8 4.6 4.3 4.1 4.5 4.3 4.6

So the first 40 s after a jump from nothing to the peak miss the target. We guess that each prover's first use of each class's keys is the cause, and have not traced it.
On two sites the other busy models are back under 4 s within ten seconds, and the 60M model stays about half a second over. The refusals were five jobs and 31 requests, all around the loss.

The average hour on these 192 cores, for 20 s from cold, cost 0.039 core-seconds and 1,431 bytes, with a p99 of 3.6 and 3.2 s: the planner spends spare cores on smaller batches.

The three runs took 152 core-hours, of which about a third went on publishing the 200 versions from one machine of 8 cores.

## The fourth run

A key is now hashed once in a cluster, and the busy versions' stacks are smaller. The simulator says that the 60M model's p99 is then 3.2 s from the first ten seconds, on two sites too. Is it, on real ones?

It was at 0a4b9489, on Zen 5. Nothing that was accepted failed, was lost or was wrong.

| | Requests | Refused | Core-seconds | Bytes | Live p50 and p99: the 60M model | The other busy ones | Quiet p99 | Standard p99: alone, in files |
|---|---|---|---|---|---|---|---|---|
| The peak, 120 s | 1,200,641 | 0 | 0.0076 | 299 | 2.1, 3.6 | 1.7, 2.9 | 7.4 | 30, 27 |
| 110 s, with the scheduler's site cut off after 33 | 1,100,098 | 82 | | 278 | 2.8, 11.2 | 2.1, 10.0 | 12.4 | 38, 78 |
| 100 s, with the next scheduler's site losing its power after 31 | 1,000,207 | 0 | | 279 | 2.7, 12.2 | 2.1, 10.1 | 12.9 | 38, 47 |

Of the 0.0076, provers took 0.0065, gateways 0.0005, sealers 0.0003, and the scheduler and the stores 0.0002 each. The largest prover reached 11.2 GiB, of its machine's 32. These are the 60M model's p99 for each ten seconds:

    the peak      5.6 3.3  3.0  3.7 3.4 3.6 2.9 2.7 2.7 2.8 4.0 3.2
    cut off       3.6 5.9  5.8 12.7 9.0 5.2 4.7 4.3 5.2 4.5 4.5
    power lost    3.7 3.7 12.2 13.0 4.8 4.4 3.8 4.2 3.3 4.5

**With the site cut off, 984 lines of standard jobs were late**, by up to 19 s. All were of one generator, whose jobs' lines trickled in by tens for a minute while its lone requests were as quick as the others'.
A generator timed a line, and then waited for room in the queue of its one goroutine that runs the model, in turn with every lone request. So once that fell behind, its backlog counted in the next line's latency.
The queue now has room for all.

The run took 153 core-hours, of which 96 were wasted: the machines stood idle for 25 minutes between two loads.

## Still to run

Was the generator's queue the whole cause of those late lines? The run has been repeated only [on three cores](bugs/fixed/KN26-job-lines-seemed-late-with-a-site-cut-off.md), with nothing late. In simulation, six provers that lost a zone under three loads up to an overload, with and without an election, had none of 108 standard jobs late.
