# The peak and the backlog at full size

## The questions

One machine runs an eighth of the peak, and 15% of the backlog. [The last run at full size](where-time-goes.md) had too few provers, and one generator for all in-line calls. The planner has changed since, and six stores are now the default.

1. Does the whole peak, 10,000 a second with 3,000 live, keep its waits across regions that are 30, 50 and 70 ms apart, and through one region's loss of power?
2. Does a cluster prove 20,000 bulk lines a second beside the day's load, and what does a result pay?
3. After the first run: do its two cures hold, and what do clients wait when they are in the regions, and not next to every gateway?
4. After the second: do its three cures hold, and is the peak's slow spell only that of a cold cluster?
5. The third run had older processors, and the planner has changed again. What are the figures of the release?

The backlog's rows need about 160 threads, so the smallest cluster that answers has 192 for provers. Each region has two stores of 4 threads, a gateway of 8, a scheduler of 4, a sealer of 8, and eight provers of 8. Six generators of 8 share 2,000 tenants.
All are virtual machines that share their hosts, and their traffic goes through tunnels that use their own processors. One task in 200 stalls. Each generator runs, with its own `--part`:

    sliceproof load --parts 6 --scene in-line --rate 2400 --duration 25s
    sliceproof load --parts 6 --scene in-line --rate 2400 --beside live=600,standard=1000,files=2000,bulk=4000 --job-lines 2000 --duration 50s
    sliceproof load --parts 6 --scene backlog --duration 50s

Those are **in line alone**, **the peak** and **the backlog**. The quantiles are over all six generators, rounded up to a tenth of a second.

## Measured

Each cell is one run, and each column is a new cluster. No result was wrong, lost or late in any run, and only the lost region had refusals.

| | First: 8c93d64a | Second: 10ebb201 | Third: e413d70b | **The release: 06eb4a08** | Target |
|---|---|---|---|---|---|
| Processors | Zen 5 | Zen 5 | Zen 4 | Zen 5 | |
| Threads of a scheduler; of a store | 4; 4 | 4; 4 | 8; 4 | 8; 8 | |
| The clients | Next to every gateway | In the regions | In the regions | In the regions | |
| In line alone: p99, s, of the best and the worst generator | 1.17; 1.46 | 0.91; 1.05 | | **0.91; 1.01** | 1 |
| The peak: in-line p99; 99.9%, s | 2.3; 2.8 | 3.2; 4.1 | 2.4; 2.7 | **1.3; 1.8** | 1; 2 |
| The live 60M model's p99, s | 3.6 | 6.3 | 6.2 | **3.0** | 2 |
| Standard p99: alone; in files, s | 24; 28 | 17; 23 | 17; 26 | **18; 26** | 90 |
| The backlog: results a second, in its best 20 s | 10,000 | 20,100, after a spell of 7,800 | 14,200 | **16,200** | 20,000 |
| Seconds until its million lines were done | 128 | 87 | 105 | **92** | |
| In-line p99 beside it, s | 1.7 | 2.9 | 2.6 | **2.0** | 1 |
| The scheduler's region is lost at the peak: in-line 99.9%, s | 10.8 | | 14.2 | **6.5** | 10 |
| Live calls refused meanwhile | 1.2% | | 2.3% | **0.09%** | 0.1% |

The last two runs' peaks lasted 90 s. In them the lost region's machines were all cut off, and its scheduler and stores lost their power too.
The columns differ in their machines and hosts as well as their code, so **they do not show what each cure gained**. In the third, the host held back the stores' leader for 40 to 49% of the time.

In the release's run:

- **The peak** cost 0.0090 core-seconds a result over all roles, and stored 350 bytes. The nodes sent each other 23 KB for a result, in all regions together. Provers were idle for 58% of the time.
- **Its slow spell is in the first 30 s**, when the first bulk batches come. In each later five seconds the in-line p99 was 0.9 to 1.3 s, and the 60M model's 1.7 to 2.1. We guess that cold keys and fresh memory cause the spell.
- **The backlog paid 0.019 core-seconds a result** from its first line to its last, and 0.013 in its best 20 s. The provers' own time was 0.009, on threads and not whole cores, so 0.006 is out of reach of these rows.
- **After the lost region, service was not normal within 20 s.** On the 128 threads that were left, in-line p99 stayed at 1.5 to 2.6 s, and the 60M model's at 3.4 to 6.2.

| Step, in ms: a median in-line call, and the slowest 1% | [Limit](where-time-goes.md#the-method) | In line alone | The peak | The backlog |
|---|---|---|---|---|
| Send and record | 57 | 104; 145 | 139; 195 | 120; 141 |
| Open batch | 0 | 186; 383 | 125; 141 | 200; 192 |
| Forward pass and slices | 15 | 54; 56 | 71; 150 | 108; 86 |
| Waiting for a stack, and the stack | 5 | 112; 132 | 125; 333 | 154; 125 |
| Seal | 9 | 55; 55 | 62; 69 | 99; 119 |
| Store | 30 | 97; 115 | 124; 432 | 94; 119 |
| Answer | 28 | 111; 135 | 99; 217 | 130; 1,483 |

Those are of the generator in the farthest region. During the backlog its host held it back for 41% of the time, while it verified bulk lines too.

## What each run found

**A slow gateway queued all of a client's results.** In the first run the slowest 1% of in-line calls waited 840 ms for their answers, against 98 for the median, while one gateway's host held it back for half of the time.
The client compared each new checkpoint with its latest under one lock, with one call for each. So it fell behind whenever such a call took longer than the log took to grow, which is 50 to 100 ms. A gateway in another region would do the same.
This is probably also the 702 ms of the earlier runs, which we had put down to one segment in an answer. The largest waiting checkpoint now goes first, and the others are compared side by side.

**Every earlier figure between regions had clients next to every gateway**, and the client spread its calls over all of them. A real client would have sent two thirds of its calls abroad, three in a row for each result.
It now prefers the gateways that its probes find near, and `bench --clients-in` puts the clients in a region. The two changes were not timed apart.

**The memory for lines held the backlog, with half of the provers idle.** 160 MiB is ten batches of 8,192 lines, and a batch was held for 9 s, where the simulator's is held for 4.5. Of those, 2.5 s were a wait for company in a stack.
Seven batches then left together, in one segment of 57,000 rows, behind which in-line segments were stored and read. A stack with 7,000 rows is now full. The later runs also give the scheduler 4800MiB, as the guide says to, so the gain is of both.

**One prover of 24 got only the tasks of 1 ms, for six minutes.** Those tasks are all messages. We think that they made the idle prover seem slow, and kept its speed from ever going stale, as they do in a test of the meter. They no longer time a prover.
That was not enough: the third run had such a prover again, since one of those tasks in 200 stalls, and was timed. Leaving the stalled ones out of the filter too raised a simulated p99 from 1.10 to 1.23 s for two seeds of eight, so they now only fail to keep a speed fresh.
**The release's backlog still had one idle prover.** A speed goes stale after two minutes, which is longer than that run.

**In-line tasks waited for up to 2 s at a prover's memory gate.** The gate lets tasks in by their order of coming, and a bulk slice was ahead. Each such wait ended just as another slice did. Small tasks now pass the queue, within an eighth of the tasks' memory.

**431 slices were copied as stragglers in 80 s, where about 7 stalled.** Most were marked within 70 ms of their start, by the rule for a prover that is under half as fast as the fastest. The fastest is the highest of 24 noisy speeds.
The simulator does the same with one prover that is three times as fast: 454 stragglers, and 15,600 lines a second. With bulk work that has time exempt, it has 25 and 19,900. The later backlogs had about 90 stragglers of all kinds, against 611.

## Next

- **Judge a prover against a high quantile of the speeds, and not their maximum.** The maximum also takes most batches from their keepers, so the model runs twice. Try a prover that seems slow after seconds, and not minutes.
- **The backlog takes 40 s to reach its rate.** That was not traced.
- **Keep bulk work off two or three provers of the scheduler's region** while there are in-line calls. That lost on one machine, where the provers share their cores, and has not been tried on many.
- **Give in-line segments their own turn in the stores.** At the peak the slowest 1% wait there for 432 ms.
- [List the live requests first](takeovers.md) in a new term.

The four clusters took 241 core-hours.
