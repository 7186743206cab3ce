# 0.3.0 at its limits, on 45 machines

## The question

One machine runs an eighth of the peak, and the earlier runs on many machines stopped at the peak, with 24 provers. So what gives way first beyond it? What follows when every store loses its power at the peak? Do hundreds of small provers still work?

## The method

This is 47e14bbb, on the layout of [the runs at full size](at-full-size.md): three regions 30, 50 and 70 ms apart. Each has two stores of 4 threads, and a gateway, a scheduler, a sealer, eight provers and two generators of 8.
The processors were AMD EPYC. One task in 200 stalled, and there were 2,000 tenants. Memory limits were the defaults. Each generator ran, with its own `--part`:

    sliceproof load --parts 6 --scene in-line --rate 2400 --beside live=600,standard=1000,files=2000,bulk=4000 --job-lines 2000 --duration 100s

That is the peak. Twice the peak is `3600` with `900, 1500, 4000, 10000`, and 2.7 times is `4800` with `1500, 2500, 6000, 12000`. In three runs a light tenant also called ten or twelve times a second, by plain HTTP.

**Each row is one run, and the hosts were noisy.** They held back up to 64% of one gateway's time, 20 to 35% of the elected scheduler's, and up to 60% of a generator's. So the waits are worse than a quiet cluster's, and are no verdict on the journal's 1.3 s.
They do show what a slow machine costs, which is an ordinary fault. There were no traces, so the journal's table of steps still stands.

## Measured

**No result was lost or wrong, and no node exited by itself.** The generators verified 6.7 million results. After the power cut, `audit` passed the first cluster's 6.2 million, and the light tenant read its 1,537 again, byte for byte. No gateway, scheduler or store passed 1,750 MiB.

| Run | In line: median; p99, s | The live 60M model's p99 | Refused: in line; bulk | Late | Provers idle |
|---|---|---|---|---|---|
| The limit, by [the count of the steps](where-time-goes.md) | 0.144 | | | | |
| In line alone, 2,400 a second, with an audit in its second half | 1.0; 1.7 | | none | none | 95% |
| In line alone, in steps to 10,000 a second | 1.2; 10.1 | | none | none | 93% |
| The peak, as five generators saw it | 0.9; 2.3 | 4.1 | none | none | 54% |
| The same, as the sixth did, whose host held it back for 41% | 1.3; 20.7 | 23.8 | 5.5%; none | none | |
| Twice the peak | 3.8; 26 | 30 | 6.7%; 7.7% | none | 41% |
| 2.7 times the peak | 3.9; 91 | 92 | 20%; 25% | 9,420 | 32% |
| The peak, while every store loses its power, and later every prover is killed | 1.6; 24 | 28 | 12%; 6% | one file | 48% |
| The brief's 400 a second, on 192 provers of one thread | 0.9; 1.4 | 6.5 | none | none | 89% |
| The peak, on those | 1.1; 2.7 | 8.8 | none | none | 50% |

| Share of the machines' time, at the peak | Computing | Sending | Disk | Held back | Idle |
|---|---|---|---|---|---|
| Provers | 40% | 4% | 0 | 3% | 54% |
| The elected scheduler | 14% | 12% | 0 | 23% | 52% |
| The busiest sealer | 22% | 2% | 0 | 4% | 72% |
| A gateway | 24% | 12% | 0 | 3% | 62% |
| The stores' leader | 10% | 17% | 2% | 0 | 71% |

"Sending" is the kernel's time, tunnels included. A result cost about 0.012 core-seconds. **The machines mostly wait, even while a quarter of the work is refused. So change how they coordinate.**

## Why the last were last

- **BIG1. Results wait between the log and the caller.** At 2.7 times the peak the scheduler had stored every live result within 7 s. Yet 1.3% of the accepted live requests, and 2.6% of the lone standard ones, reached their callers after 90 s.
  A generator that was 40% idle had an in-line p99 of 52 s. LIM2 shows such a queue in the client, at a small scale. That it is the whole cause is a guess.
- **BIG2. Live work is not refused last.** At twice the peak in-line calls were refused about as often as bulk lines. LIM3 would explain that. The scheduler then handed over for want of processor time, and the next took 3.1 s to list 61,800 requests.
  Meanwhile the light tenant waited up to 14 s, and 6 of its calls were refused.
- **BIG3. One slow gateway sets its region's wait.** In the steps to 10,000 a second, one gateway lost 63% of its time. Its region's generators had a p99 of 8 and 12 s, and the others 2.1 to 2.9. That is LIM1.
- **BIG4. A power cut of 3 s costs about 25.** The stores were running again at once, and voted 14 s later. Ten of those seconds lay between "coordinating a recovery" and "chosen to restart the cluster", where a first start takes 0.6.
  For 10 s more the light tenant was told that its request "could not be proved within the deadline". After every prover was killed and restarted, up to half of the 60M model's lone requests were refused for 10 s. One machine showed neither of the first two.
- **BIG5. Provers stand idle beside waiting work.** At the peak two of 24 computed for 2 and 3% of the time, and the busiest for 65%. Results took 25 s to reach the offered rate, and in-line p99 was worst then.
  Over the first two runs 655 tasks were copied as stragglers, where about 155 stalled. Beyond the peak the cluster gave 10,000 to 13,000 results a second, and up to 19,000 once the callers had stopped sending.
