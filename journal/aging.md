# When a request ages

A failure spends an ID for good. Yet a batch that can't be proved must fail, or it would shut its version for ever. In 0.2.0 a request failed after forty deadlines
of served time, one counter that ran whenever a scheduler could store a result. So an hour with no prover or no sealer failed all accepted work
([KN34](bugs/fixed/KN34-an-hour-without-provers-failed-accepted-work.md)).

| Option | Why not |
|---|---|
| Stop the counter when there is no prover or no sealer at all | It runs beside a prover that is too small, or that can't load the version |
| Also postpone the requests of each version that has no prover | The next scheduler has only the stamps, and fails them at once |
| Store a counter for each version | It changes the leader's record, which stores of 0.2.0 would encode differently during an upgrade |
| Count a version's time while any of its work is being proved | A long queue on what is left of a fleet fails requests that nobody has tried |

The choice needs no new format. The counter is held while any request that has had its first deadline is merely waiting. Meanwhile the scheduler ages the requests
that are being tried, in its own memory. An election forgets only that, so it can delay a failure and never hastens one. A healthy cluster has no such request, and
looks for one about once a deadline.

A prover that takes tasks and then hangs, fails or cheats counts as trying, and so does a sealer that answers and makes no seal. Nothing tells them from
a batch that can't be proved. All the requests of a stalled version age together, or it would stay shut for forty deadlines for each of its batches.

## What it cost

These runs cover this change and the budgets for jobs' lines together. They alternated on 32 cores, with `bench --model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s`.
No request was refused, failed or late.

| | p99, in seconds | Core-seconds a result |
|---|---|---|
| Before | 6.9, 4.9, 5.4 | 0.0375, 0.0372, 0.0318 |
| After | 6.5, 5.1, 4.5 | 0.0431, 0.0375, 0.0339 |
