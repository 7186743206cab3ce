# An overload of 200 provers, and a night's files

## The questions

1. Does an overload of 200 provers level off with nothing late ([K6](bugs/fixed/K6-the-largest-overloads-were-not-run-again.md))? The faults of last time came from the number of provers and of open requests, which 32 cores can't reach.
2. Do 100 million claims go from files to verified scores in a night, with flat memory and a flat rate, and can one machine then audit 50 million in an hour? Three copies of that archive don't fit on one of our machines.

The first takes 25 machines of 8 cores for the provers, six for the other roles and eight for the generators, which run the model on every input. The second keeps eight of the provers' machines, and three of the generators'.

Both ran at 0570f8ac, on Zen 5, with one task in 200 stalling. Together they took 144 core-hours.

## The overload

The 60M model ran on 200 provers of one core. Nothing that was accepted failed, was lost, was wrong or was late.

| Offered a second | Verified | Refused | Results a second | Worst wait |
|---|---|---|---|---|
| 15,000 for 45 s, then 36,000 for 180 s; 80% in standard jobs | 2,889,880 | 4,268,331 | 9,500 to 16,000 | 72 s |
| 10,000 for 30 s, then 18,000 for 60 s; all lone and live | 1,275,963 | 105,180 | 13,500 to 16,800 | 28 s |

In the first, the jobs' median stayed between 34 and 40 s throughout the overload. The provers were only 60% busy. We guess that the bound on open requests was the limit, and did not trace it.

## The night

Two clients each sent five CSV files of ten million fresh claims of the demo model, in the bulk class. The last score was verified after 54 minutes.
The provers were a quarter busy, so five of the eight were destroyed in the first eight minutes.

| | |
|---|---|
| A file | 724 s at worst, for the first, and 502 at best, for the last. The client reads it for 75 s before it sends anything |
| Live requests, 100 a second for the first 25 minutes | p99 3.1 s, none refused |
| Memory, sampled | Clients 1.3 GiB, gateways 1.5 and the scheduler 1.1, all flat. Stores rose from 0.6 to 0.9 |
| The archive | 161 bytes a result |
| A store's restart after a kill, at 100 million | Ready in 1.6 s |
| `audit --gateway`, on eight cores | 67 million in 282 s and 10.5 GiB. After 30f09e94, 90 million in 381 s and 0.9 GiB |

The scheduler loads 160 MiB of bulk lines, which is 85,000 of this model's. That seems to be what held the rate near 36,000 a second. It is seven times the peak's bulk, so we left it.

## PostgreSQL and S3, and rollouts

These are single runs at a36d648d, with 200 versions on one older EPYC of 32 cores. PostgreSQL had a synchronous standby, and the bucket was SeaweedFS. Their time is not in the costs.

| | Built-in: core-seconds, and the 60M model's p99 | PostgreSQL and S3 |
|---|---|---|
| 0.6 of the average hour | 0.067, 4.8 s | 0.063, 17.2 s |
| 0.07 of the peak | 0.031, 5.6 s | 0.030, 5.1 s |
| 0.4 of the average hour, with four rollouts and the nodes restarted in turn: p99 for each 5 s | 3.6 to 5.6 s | 3.7 to 6.0 s |

The 17 s came from the first 15 s of that run. SeaweedFS had just restarted, and the log says once that the bucket did not serve. Restarts still show in p99, by up to 2 s. The last row's counts were not kept.
