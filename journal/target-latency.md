# The target latency, and the slack in the deadline

[The design page](../docs/design/scheduling.md) says how the planner works now. This page records two things that were wrong after it was
rebuilt to count work: accepted requests were late with no fault, and p99 missed the 5 s target. *Real* figures are from virtual
machines of 8 EPYC cores that ran nothing else, unless said. Each is one run. *Simulated* figures are from `internal/role/scheduler/plan`'s tests.

## Late with no fault

The checker found two cases, both overloads under a short deadline:

    --stores=3 --on-time --faults=none --rate=1000 --duration=90s --deadline=20s --width=2048 --layers=8 --provers=3 --prover-cores=1 --versions=2
    --on-time --faults=none --rate=800 --duration=120s --deadline=40s --width=1024 --layers=16 --provers=6 --versions=1 --share-cores=2

| Real | Accepted | Not seen on time | p99 | Small tenants accepted |
|---|---|---|---|---|
| Three provers of one core, before | 80,853 | 1 | 16.1 s of 20 | 99.4% |
| After, twice | 80,681 and 87,740 | none | 11.7 and 10.8 s | 100% |
| Six provers that share two cores in secret, before, twice | 86,153 and 71,362 | 3.3% and 9.7% | 42.1 and 44.8 s of 40 | 96.7% and 82.3% |
| After, twice | 90,636 and 82,478 | none | 26.0 and 29.7 s | 100% |

The first case had been 1.8% late on a busy machine. It was on time on a quiet one, and in the simulator, so it was not reproduced.

We expected capacity to be overestimated in the second. A trace of every task showed that the backlog was about right, and the **tail** was not.
One batch was forecast at 29 s and took 42: its two slices took 14 and 17 s, and its join took 8 s beside another batch's slice. The causes:

1. The tail assumed that a batch's slices start together, on the fastest provers. On a crowded cluster the last starts when a prover comes free.
   The tail is now Graham's bound for list scheduling, at the speed of an ordinary prover.
2. A trial times its joins while the other provers are idle, so on shared cores they seemed several times cheaper than they would be.
   For the tail, a join is now taken to have slowed as much as the slices.
3. Admission assumed the steady class's tail, but a batch then took the cheapest cut, whatever its tail. The cut now depends on the time that is left.
4. Under a short deadline the marks gave way so far that the forecast itself came to the whole deadline. They now leave time for the open batch to fill, and for twice the tail.
5. Requests that were admitted into a batch just as it closed opened another, whose fixed cost nobody had counted. Simulated, on a slowed cluster, telling
   the gateways first took the results of two minutes from 8,666 to 16,550.
6. Padding was not counted, since an open batch might yet fill. With twelve versions it added up, and a simulated world had 20% late.

What we tried and dropped:

| Tried | Result |
|---|---|
| Provers report their kernel's identity, and younger batches wait while the oldest is urgent | Not kept. It would watch over a wrong forecast, and cloned virtual machines share that identity |
| Scale the tail by the throughput that has not yet been shown | Simulated: 200 separate provers under a 16 s deadline refused nearly everything |
| The longer tail also decides when the provers need the next batch | Simulated: batches closed early and padded, at 0.052 core-seconds a result against 0.045. That decision has its own forecast, the drain |
| Admission priced in the cheapest class, however long its tail | Real: on time, but only 50,210 and 63,133 accepted. The steady class now pays for the depth that it can't safely have |

The factor of two and the marks were chosen among some thirty simulated variants. They are not derived. In the hardest simulated flood p99 is still near nine tenths of the deadline.

## Where a request's time goes

The 60M model at 400/s, on 8 provers of 4 cores over four machines, with 1 task in 200 stalled. Once warm, a batch of 256 to 512 stays open for about 1 s and is proved
in 1.3 to 2 s, of which the join takes 0.33 and the root 0.17. Sealing and storing take 0.25 s. That met the target. All of the miss was in the first ten seconds:

- A prover's first slice of the coarsest cut took 2.6 s, and its next 0.4. It compiles the step functions (1.7 core-seconds), hashes the key (1.6) and touches new memory.
  That also made good provers seem slow, and started copies on provers that were just as cold. Provers now do this when they load a version, for at most 6 s.
  Putting the tops of the keys' trees in the manifest would add about 13 MB to it (an estimate), and would save only the hashing.
- With those times no class of 256 seemed to meet the target, so the planner closed a batch of 64 every 0.2 s, each of which took the provers 0.3 s. It now gives up
  its margin for stalls before it closes batches that it can't keep up with.

| Real, from cold | p99 | The first 5 s | Core-seconds a result |
|---|---|---|---|
| 400/s for 70 s, before | 6.5 s | 6.8 s | 0.037 |
| 400/s for 5 minutes, after | 4.4 s | 3.2 s | 0.031 |
| 35/s for 5 minutes, after that | 3.7 s | | 0.101 |
| 400/s for 100 s, warm, the scheduler and a prover killed at 23 s | 7.0 s; under 5 s in every period from 25 s on, and none refused, failed or late | | 0.033 |

The archive grew by 20 GB a day at 400/s, and by 11 at 35/s.

**Without AVX-512 the target is missed.** On one EPYC machine of 32 virtual cores with AVX2 only, which also ran the generator, a minute at 400/s from cold gave a p99 of
8.6 s with 2 provers, 8.2 with 4 and 10.3 with 8, at 0.06 to 0.09 core-seconds a result. That is most of the machine, and the slow periods follow the bursts. At 35/s, after the first
5 s, no period passed 4.8 s with 2 provers, or 4.0 with 8. With the scheduler and one of 4 provers killed, none was refused, failed or late, and p99 was still 5.0 to 7.2 s after 30 s.
We suspect that half of the provers' time is too much for fixed costs when the rows need most of the rest, but did not trace it. The median of five nearly lone requests was 1.75 s.
With a target of 60 s it cost 0.023, in full batches of 8,192 in 8 slices.

## Forty models

A batch holds one version, and the seal is a batch's narrowest stage. With 40 small models at 35/s on 8 cores, p99 is about the time that 40 batches take:

| The share of the time that sealing and storing may take | p99 | GB a day |
|---|---|---|
| 0.5, as before | 18.4 s | 22 |
| **0.7** | 12.8 s | 32 |
| 0.85 | 10.2 s | 37 |

None was late. From 0.75 up, simulated stores that take 3 s to commit built a queue. The middle row is of later code, which makes one seal at a time.

## The worlds

`make check-worlds` holds 1,000 random clusters to three properties: on time, not refused under half of the capacity or of a share, and no request waiting beside an idle prover.

**The 1,000 pass, but 3 or 4 of the next 1,000 seeds fail** (`-first-world 1000`). So the planner still has less slack than these properties ask for.

World 434 used to refuse a light tenant, for two reasons together. The measured capacity dipped by a quarter within a second, which took the headroom from 10.7 s to 4.0.
And the tenant, which held 0.6 s of work beside a giant's 14.2, had to leave about a fifth of the 17.6 s reserve, because its weight had a step at the mean of about 0.7 s.

| Tried | Result |
|---|---|
| Ignore such dips | It fixed world 434, and 4 of 800 others failed, two by lateness |
| The step at twice the mean, once the heaviest tenant holds four times the mean | None of 402 worlds failed, but two tests of overload did. Forty unequal heavy tenants filled the reserve, and one p99 rose from 31.2 to 36.4 s of 40 |
| **The step rises from the mean to twice that, as the heaviest goes from ten times the mean to twenty** | All pass. Of seeds 1,000 to 1,999, 2 fail where 4 did |

The ten was chosen and not derived, and the dips remain. The change alters the course of 151 of those 1,000 worlds, so the two that it mended, 1133 and 1375, may be luck.
The other two failed before it too:

- World 1953 refuses 4 of 1,496 requests in the calm, within a tenth of a second and with 3.7 s of headroom beyond the reserve. We suspect that a new batch's fixed cost
  is counted twice for that moment, by the grant and by the gateway. That is confirmed below.
- In world 1955 a request waits 21.45 s, with a target of 20, beside an idle prover. No batch is being proved, but the pacer still holds a debt of 5.3 s for sealing and storing.

Those figures are of 78b5e7c. The rules of 9342212, on newcomers and on memory, then altered the course of half of the worlds. World 1955's wait grew to 40 s, and two more fail:
of 1494 and 1676, one has 4.7% of its requests late in the turmoil, at up to 41.7 s, and the other refuses 19 of a light tenant's 27,262. We have not traced them.

A later change to a constant made world 854 fail, with 1.2% late, and that was a real bug. A copy may take a slot beyond a host's usual number. On the one fast host a
stream of younger batches' copies kept those slots full, so the oldest batch's slice, which was too slow anywhere else, waited 30 s without an attempt. A copy now gets that slot only if
no older batch is waiting. That world's p99 fell from 40.9 s to 16.7, and the 1,000 pass again. Of seeds 1,000 to 1,999, three then fail, none by lateness: 1018, 1953 and 1955.

We also traced two of the other four, and left them. In world 1494 a slice and then its copy both stall, in a batch that had closed late. In world 1955 one version's full batches, which the pacer lets
through, run up its debt, and another version's partial batch waits for that to be paid.

At c35a1ab seeds 0 to 999 pass, and of the next 1,000 the same three fail. We traced them, and kept none of the rules that we tried.

- In worlds 1018 and 1955 a full batch, which the pacer never holds, adds to the debt that holds another version's partial batch: the provers' debt in the first, and the stores' in
  the second. The request waits 7.4 s with a target of 5, and 49 s with a target of 20. Both are well within their deadlines.
- In world 1953 a lone request's batch closes within 25 ms. The next grant has its 3.3 s in the backlog, and the gateway, which can't know that the scheduler has
  seen the request, counts the same fixed cost again. That errs towards busy.

| Tried | Result |
|---|---|
| Full batches are not charged to the pacer | 1955 passes, and 1018 does not |
| A debt that is over its limit does not grow | The same |
| Both | Both pass, and so do seeds 0 to 999. But 1563 and 1772 then finish requests late, 8.8% of them in 1772, and 1859 refuses one. We did not trace those. A missed target is better than a missed deadline |
| Both, and a gateway counts no fixed cost for a request that was recorded before the grant | 1953 refuses 33 requests. It has little headroom to spare in any case |

To see what the worlds can find, we ran the first 100 on the planner of 23ac7a9, through an adapter that is not kept. That planner has no target latency, so the third property is left out here.

| Worlds with | Late in the turmoil | Late anywhere | Refused in the calm | A light tenant refused |
|---|---|---|---|---|
| The old planner | 20 | 60 | 5 | 63 |
| Its limit of four loaded versions lifted (B1 of the reviews) | 8 | 55 | 1 | 57 |
| That, and a slow version measured again beside other traffic (E8) | 8 | 58 | 0 | 60 |
| That limit lifted, and all machines alike (E3) | 7 | 39 | 0 | 34 |
| That limit lifted, and all models of one size (E14) | 10 | 56 | 1 | 64 |

So the worlds find B1, E8 and E3. They refuse light tenants in most worlds, but for more causes than E14, so they do not single it out. Each of the four also has a test of its own
in `work_test.go`, which fails on the old planner: a p99 of 51 s of 40 (E3), 54 refusals on an idle cluster (E8), 23% of a light tenant's requests refused (E14), and 2,413 failures (B1).
Our first test of E3 passed on the old planner, so we added one in which the newcomers join an idle cluster.

## Charging the pacer for padding

Once sealers made many seals at once, the brief's load cost a fifth more than on 0.1.0. On a machine too slow for the 5 s target, one seal at a time had been what kept batches large.
Without that limit the planner closed 115 to 125 batches in a minute where 0.1.0 closed 75 to 88, and a batch of 256 rows had about 158 requests in place of 220 to 245.
The pacer counted each batch's fixed cost, but a padding row costs what a request does. It now counts both.

Each comparison ran `bench --model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s` from cold, three times for each commit, alternately, on an otherwise idle AMD EPYC machine of 32 cores.
Every run verified all 23,819 requests, and none was refused, late or wrong. Compare rows only within a pair.

| Pair | Commit | Core-seconds a result | p50, in seconds | p99, in seconds |
|---|---|---|---|---|
| 1 | 0.1.0 | 0.0624, 0.0621, 0.0601 | | 13.4, 11.6, 9.1 |
| 1 | daff7e45 | 0.0664, 0.0710, 0.0728 | | 13.2, 7.2, 9.6 |
| 2 | 0.1.0 | 0.0594, 0.0601, 0.0609 | 5.1, 4.3, 4.4 | 9.1, 7.5, 8.2 |
| 2 | 2c039cf0 | 0.0725, 0.0719, 0.0719 | 6.6, 6.1, 5.9 | 9.6, 9.0, 8.4 |
| 3 | 0.1.0 | 0.0593, 0.0622, 0.0591 | 5.3, 4.8, 4.3 | 11.0, 9.2, 8.6 |
| 3 | 2c039cf0, with padding charged | 0.0620, 0.0624, 0.0615 | 4.3, 4.8, 4.3 | 7.4, 9.1, 7.0 |

The provers now cost what 0.1.0's did, 0.050. The rest is in the gateways, schedulers and sealers together, 0.0109 against 0.0089 for 0.1.0's gateways.
So cheaper slices have not lowered the cost at this load: the planner spends the saving on latency. No test pins this rule, and `Choose` still leaves padding out of whether a class keeps up.

With this rule `make check-worlds` **fails**, in one world of its 1,000, and before it none did. World 31165 plays another scenario from its third step on. It now loses two of its three provers, 89% of the capacity, with the queue full,
and the last prover is still working that backlog off three deadlines later. That is the shape of [C10](bugs/C10-no-slack-for-the-fastest-prover.md). We did not replay that scenario without the rule, and left the test as it is.
