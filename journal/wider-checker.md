# Widening the checker

The problem: independent reviews of 23ac7a9 broke promises 2, 3, 5 and 8 on real clusters, and every one of those bugs lay outside
[the checker's](checker.md) faults. It damaged only archives, used one model, and never restored a cluster or moved a clock. Its
last long run had also seen 34% of results late on a saturated client, which showed nothing either way. The store was about to be
replaced, so the new faults had to know nothing of its files.

## Decisions

**Clocks and slow disks are dials in Go's standard library.** Linux's time namespaces don't move the wall clock, and Go doesn't read it
through the C library. A control group can throttle a disk, but not delay just its fsyncs, and a hook in the system would be test code in
the product. So `checker build` overlays a few lines on `time.Now` and `syscall.Syscall`, which read a mapped file. The cost is that the
program under test is not byte for byte the one that ships.

**Damage is drawn by kind of file, and aimed by value.** In 23ac7a9, 48 faults of random flips and 48 of cut files broke nothing. Flips
aimed at the bytes of recent IDs, tenants, versions and claims broke a promise in 3 runs of 3, within four faults, when the store was running. So both kinds
are played. After damage to a running store the fault always restarts it: until then damage may lie unread, and the next fault could make a majority
impaired with no store knowing.

**A restore excuses one stretch of time, and nothing else.** The operator knows when the backup began and when the nodes stopped. Each era
is judged as a whole history in which the answers from earlier stretches were never heard. Clients then send other claims under the freed IDs, so an
abandoned history that returns shows as two outcomes. Versions and tokens are held still during the stretch, so their checks need no excuse at all.

The first go-on fault did not find the takeover in 23ac7a9, only that the survivor never rejoined: its history had to stay longer than the
new one. With twice the work before the stop, it found wrong scores in 2 runs of 2.

**Lateness has its own process.** The first idea was to excuse a result that was seen late if another of its batch had been seen in time, and the
checker had measured its own stall. It failed its trial. With the checker sharing one core with six busy loops, at 600 requests a second, that explained 1,005
results and left 43,414 of 51,367 late, though none provably: the clients queue behind each other far longer than they are ever stalled. So it was
removed. A small process now makes one request in fifty and does nothing else.

| The checker's process | Clients saw on time | The timekeeper saw on time | Provably late |
|---|---|---|---|
| Starved as above, the timekeeper on the same core; a healthy cluster | 12% of 49,827 | 1,071 of 1,071 | 0 |
| Not starved; a cluster that was late | 78% of 47,551 | 78% of 874 | 21% |

**Busy is not always right.** With the limit of four versions planted again, the system refused 92% of a light load and was never late, so the plant was
missed. `--light` now demands that 99% are accepted.

**A planted bug needs a control.** `groups-never-grow` was once "caught" by a run that failed without it too. `plant --control` makes each run both ways.
Plants that needed luck now bring their own: `trusted-root` spoils every root, `held-up-switch` delivers a late copy of every switch, and
`second-record-counts` pauses inside its race.

## The known bugs, in 23ac7a9

| Bug | Fault | Found |
|---|---|---|
| Forty models | `--models=40`, 35 a second | Of 4,819 accepted, 3,102 provably late or failed; 292 failed |
| A flipped bit | `aim-running` | 404 for finished requests and for the active model in one run; redundancy never returned in two. `aim-stopped` found nothing in 24 faults |
| A survivor takes over | `go-on-and-return` | 137 and 124 wrong scores in two runs, and a cluster that stayed down |
| A backup that never restores | | Not played: that commit has no `backup`. It is planted as `backup-behind-state` |
| One wrong clock | `jump-gateway-clock`, `jump-scheduler-clock`, `jump-all-clocks` | 78, 131 and 28 requests failed early |
| Results hidden from an audit | `jump-store-clock` | The period's audit found 556 of 1,139, in six faults. Two faults had not shown it |
| Slow disks | `slow-all-disks` | 438 of 512 submissions got 503 or nothing |
| A stalled log | `stall-logs` | 196 accepted, and none done |
| A revoked token returns | `fill-gateway-disks` | At both gateways, both times |
| Small provers beside a large one | `add-spare-provers` | 6,778 of 29,787 late, 3,231 provably |

A stopped store once lacked segment 153 while it had 154, and b9af88a changed a test to excuse that. The checker excuses no such hole: it runs `fsck` after
every damage, and restores volume snapshots that were taken under load.

## New bugs

| Commit | Fault | Bug |
|---|---|---|
| eae89cc | `restore-last-backup` | `restore` skipped a wiped store whose address was not the host's own. Fixed |
| eae89cc | `truncate-running` | Four bytes cut off the index's manifest made Pebble reuse sequence numbers, and panic at every start. Fixed. Damage now favours the ends of files |
| c96be75 | `go-on-and-return` | A survivor that started before the other stores served the abandoned outcomes. It had been documented as a limit, but a power cut brings it about. Fixed |
| c34a713 | `slow-all-disks` | With versions being switched, 8 to 51% of submissions had no answer in 6 s, in 8 runs of 9. Gone with the new store |
| 88e6d78 | `flip-stopped` | A store that started while `fsck` held its lock exited. Fixed |
| ac4ebcd | none; overload | With a deadline of 20 s, 924 of 51,909 accepted requests were late, 139 provably |
| a81cb86 | none; six provers on two cores | 10,206 of 47,551 were provably late |
| b35b806 | `wake-stores-late`, then `flip-running` | A flipped bit in a segment was still there after 4 minutes. A scrub rests for a hundred times as long as it took, by the clock, and the fault before had paused stores. That cause is inferred, and was not reproduced. Frozen time no longer counts |
| b35b806 | `jump-gateway-clock` beside a restart of the stores | `status` said that there was no scheduler and no store while the other gateway worked, since the broken gateway answered first. Fixed |

## Runs

An independent review made these. Each run is a whole cluster on one virtual machine of 8 cores, with three or five stores, a deadline of 40 s and revocations.
Each ends in a calm of 45 s to 3 minutes, where lateness is judged. The load is 20 requests a second, or 200 with seeds 129 to 131.

| Commit | Seeds | Faults | Of them flipped bits | Accepted | Failed, or provably late | Seen late | Promises broken |
|---|---|---|---|---|---|---|---|
| e84edb5 | 24 to 31 | 714 | 128 | 97,919 | 0 | 185 | 0 |
| b35b806, with the checker of 028051a | 124 to 131 | 691 | over 120 | 318,848 | 0 | 424 | **1**: the scrub above, which ended seed 128 after 36 faults |
| 280cd21, with both fixes | 128; 224 to 227; 229 to 234 | 563 | 116 | 64,267 | 0 | 42 | 0 |

"Seen late" leaves out requests that were open during a restore. None was late in a calm. Most of the late ones met a gateway whose clock was wrong. In the two cases that were
looked into it was a year off, so it took every certificate for invalid and could make no new connection. The clients choose a gateway at random for each call, and waited at that one: the worst
saw its result after 158 s.

**Planted bugs.** All 35 were run to the end at e84edb5, each with its control, and **four were missed**.

| Missed | Why | Now |
|---|---|---|
| `tokens-forgotten` | A gateway answers a token that it doesn't know with 503 until it has heard from the stores | The bug removes that too. The judge still can't tell that 503 from a rightful one |
| `never-busy` | The provers kept up with the 1,000 requests a second | Twice the layers, at 1,500 a second |
| `warning-ignored`, `read-uncommitted` | The runs failed, but by another promise: the cluster stopped before a false answer was seen | Both also keep the gateways from noticing a loss |

All four were then caught, and the other 30 of the built-in stores again. `old-authority-forgotten` is new, and was caught at 280cd21.

**On 16 machines**, b35b806 ran the 60M model beside three small ones, at 400 requests a second, for 16 minutes. One of its three versions had exactly 64 slices. There were
84 faults, most of them real partitions and power losses, and 13 replacements of the certificates. All 391,485 accepted requests had a verified result within 34 s, and the
longest gap in acceptance was 20 s. The script of the faults failed to start one store again, so the run had **no audit and no last reading**, and is only a rehearsal.

**A test that undid its own damage.** `TestAFlippedFactIsNeverAnAnswer` once failed because `fsck` found nothing. A store that is killed during a scrub leaves hard links to its
tables, so the test had flipped each bit twice. With those links made on purpose it failed in 9 cases of 10. It now makes them every time, and both it and the checker damage each file under one name.

## The first long check

An independent review, which had written none of the code, ran a07d464 once on 16 virtual machines (AMD EPYC, AVX-512). There were five stores of 2 cores, two gateways of 4, four provers and four
replicas of 4, and the checker on 8. The 60M model had three versions, one in exactly 64 slices and one rolled out among the faults.

    checker watch --large --models 4 --rate 400 --switch-every 40s --revoke-every 20s --duration 900s --calm 120s --roll-out 200s --strip --patience 10m

The faults were drawn from three seeds, and came one after another, about 1.5 s apart, for 14 minutes. A blackout was added at the end. The certificates were replaced 14 times among them.

| Faults | |
|---|---|
| 49 partitions, 17 of them one-way | Among stores and among provers, a split brain, a gateway from the stores, and a replica from the gateways; 6 to 10 s each |
| 37 power losses, which drop unsynced writes | One store, two, a gateway or a prover; all the stores 10 times; every node once |
| 9 pauses | Stores and provers, for 6 or 8 s |
| 8 flipped bits, 6 wiped stores | Always on the same two stores, while they were stopped. Every bit fell in a segment |

| Promise | What the 2,603,765 calls showed |
|---|---|
| 1 | 891,572 receipts verified, and `audit` verified the archive |
| 2 | 417,623 accepted, and as many results; none failed, and nothing was listed again. 138,977 duplicates and 99,125 conflicts were answered rightly |
| 3 | All were read again, through restarted gateways, from three stores of which two had been wiped |
| 4 | 29 switches, none with an unknown effect |
| 5 | 0.5% were refused. None was seen late, or provably late: p50 3.3 s, p99 15.0 s, worst 27.6 s. In the calm the worst of 50,401 took 5.6 s |
| 6 | No exit, and no damage by `fsck`. The longest gap in acceptance was 7.6 s, at the blackout |
| 7 | Every answer was one that is documented. 140,613 calls got 503 or nothing |
| 8 | 47 tokens were revoked, two while a gateway could not be told. None of 38,185 answers went back on a change |
| 9 | The archive held all that was signed for |

Four results were found only by the last reading, so their times are unknown. Each had a submission with no answer, and then a 429 and a 404, which promise 2 allows.
At their peaks a prover held 6,454 MiB, a gateway 1,790 and a store 926.

Faults did not overlap, and the load was within the capacity. Wrong clocks, full or slow disks, lying provers, restores and external storage were not tried on separate machines.

Two changes to the scheduler came after a07d464, so **6dd29f1 had a shorter run** on the same machines: 315 s, with a fourth seed's 8 partitions, 7 power losses, 8 pauses, 2 flipped bits and a wiped store.
It too ended with the audit and the last reading, and broke no promise. All 129,376 requests were accepted and on time: p50 3.0 s, p99 9.0 s, worst 15.6 s.

### The planted bugs

All 36 were run at a07d464, each after its control. 33 were caught, and **three were not**.

| Missed | Why | Now |
|---|---|---|
| `segment-skipped` | It shows only if the very next segment decides a request. That was so for 21 of 150, and the clients use the wait for many for one in ten, so the run had about one chance in nine of missing it | The run lasts 60 s, not 10. Caught in 4 runs of 4 |
| `tokens-forgotten` | The run failed, but by promise 7. The tenants with the most calls got 401, and only the guests' tokens counted for promise 8 | A 401 to any tenant breaks promise 8. The same history now shows that 78 times, and 4 new runs of 4 caught it |
| `never-busy` | Its control failed: see below | Run alone at 6dd29f1, it was caught: 70,841 of 78,337 provably late |

The review also checked the earlier changes to these tests.

| Change | As strict as before? |
|---|---|
| `TestAFlippedFactIsNeverAnAnswer` | Yes. It fails if it flips both names of a table, and if the store ignores what its inspection finds. `TestDamageAnywhere` no longer harms a scrub's leftover folder, which the checker still does |
| `tokens-forgotten` | No: the bug is now a grosser one. A gateway that ignores its file, and answers 503, escapes the checker. Three tests of `internal/role/gateway` fail with it |
| `warning-ignored`, `read-uncommitted` | Each now removes two defences. With only the second removed, both runs passed, so it is the first that is caught. With only the first removed, a test of `internal/storage/store/external` fails for each |
| `never-busy` | The bug is the same, and the heavier load makes its control harder to pass |

### A flood from cold under a short deadline

The control of `never-busy` offers 1,500 requests a second, from cold, to three provers of one core that deliver a few hundred. The deadline is 20 s, and a batch of 2,048 rows takes about half of that.
In it 394 of 16,812 results were late, 272 provably, and the worst took 21.2 s. All had been sent 5 to 6 s into the flood.

The first batch of 2,048 rows took 1.1 to 1.8 times its forecast in the runs below, while the first of 1,024 mostly kept to theirs. The provers then touch new memory, and they hash keys
ahead only up to 1,024 rows. We did not separate those causes. The machine that failed was also the slowest of five, and in a later run its host took away up to 1.6 of its 8 cores.

| Code | p99 on that machine | p99 on four others | Why it was dropped |
|---|---|---|---|
| a07d464 | **20.4 s** | 12.7 to 18.6 s, in 8 runs | |
| A trial's second batch may take three times the quickest, and not just a sixth of the deadline | **20.7** and 14.5 s | 12.5 to 19.3 s, in 8 runs | It did not help, and 4 of the 1,000 worlds failed |
| The same, and half a steady batch less is admitted until one of that size has been timed | 15.4 and 13.0 s | 11.6 to 18.9 s, in 7 runs | It mostly puts the first large batch off. With this rule alone at least 3 worlds failed, and one simulated flood went from 18.4 to 29.8 s |

The first guess was that the rows' cost had never been measured, since the failing run's trial had no second batch. That gap is real in simulation: with rows that cost eight times the prediction, p99 was 24.6 s,
and 13.4 s with the longer trial. But it was not the cause here.
The two attempts are 37bc5e3 and 33b6608, merged without their changes.

**The causes, separated.** One process proved each class of that model twice, on a new virtual machine. These are the core-seconds of the first of its two slices:

| Rows | First proof: user, system | Second proof | Predicted |
|---|---|---|---|
| 1,024 | 4.5, 2.4 | 3.4 | 2.9 |
| 2,048 | 6.4, 2.8 | 5.2 | 5.4 |

So the prediction was right. The key costs about 1.2 s, and the host about 2.5 s for each GiB that is touched for the first time. Together they make the factor of 1.8.
The simulated provers had no cost for new memory. With it the simulation showed the bug at once, so the options were compared there, on 180 floods: 5 speeds, 12 seeds, and deadlines of 15, 20 and 30 s.

| Option | Floods with over 1% late, at 15, 20 and 30 s | Outcome |
|---|---|---|
| As before | 8, 5, 0 | |
| Admit less: leave time for two tails | 8, 3, 0 | Not the cause: at a short deadline the backlog is near its floor already |
| The same, and more patience before copying a task that needs new memory | 4, 1, 0 | A new concept, which added little to the next options |
| Leave out classes whose latency is long, or whose tail is | 5 to 7 and 1, or 4 to 10 and 2 to 8 | Neither measures the task that is slow |
| Leave out classes whose stall is over 0.16 of the deadline | 0, 0, 0 | It leaves only tiny batches where every task is long |
| The same at 0.14, unless that loses over a third of the throughput | 0, 0, 0 | It paid that third at 90 s too, for a task just over the bound |
| The same at 0.14, with a penalty that grows as the square root of the excess | 0, 0, 0 | Provers that share cores in secret got deeper trees: their mean p99 rose from 34.5 to 37.4 s of 40 |
| **That, and two tails for a backlog deeper than the provers need** | **2, 0, 0** | Chosen. Those provers are back at 34.9 s. Without the floor on the backlog, two tests refused nearly everything |

It costs 3%, 0.6% and 1.3% of the results at the three deadlines. The two floods that are still late have a deadline of 15 s, on provers that need 3 s for a lone request, and their p99 is 15.2 s.
That is a documented limit. `TestAFloodFromColdOnNewMachines` has the other 120.

Warming the provers was rejected without being built. Hashing every key would take each prover an estimated 44 core-seconds for each version, and touching the memory ahead would make an idle prover hold 5 GiB.

The change moved two of the 1,000 worlds into failure, and one showed an older bug. A task stalled on the only fast prover, its copy went to one 28 times slower, and the batch waited 19 s for that.
Such a copy now stays with the fast prover.

## What had still not been tried

A second independent review compared the guides with the checker before the last long check, and closed these gaps. Each new check was seen to catch a planted bug.

| Gap | Now | Planted |
|---|---|---|
| A gateway that ignored its file of tokens answered 503, which the judge takes for "unknown" | `restart-gateways-in-outage` keeps the stores away until each gateway has taken a new token and refused a revoked one | `tokens-forgotten`, in its original form. The grosser form stays as `tokens-turned-away` |
| Once every 401 broke promise 8, any stray 401 would have counted as catching `never-revoked` and `token-not-saved` | A planted bug may name the words of its violation. A 401 breaks promise 7 again too, and no longer hides a request's other flaws | |
| No node was sent SIGTERM | `stop-stores`, `stop-workers` and `stop-all`, also while a store catches up, a log is stalled or the node is cut off | `stop-hangs` |
| No tenant had limits | One tenant asks for a forbidden model throughout every run. `limit-tenant` offers ten times a rate | `models-forgotten`, `rate-per-gateway` |
| No retired key was presented, and the admin's token was never replaced | `replace-keys` presents the old certificate, on old connections too, and both old tokens | `retired-connection-kept`, `admin-token-kept`, `enrolment-token-kept` |
| `make check-bugs` made no controls, and a control that ended early with no violation counted as passed | It makes them, and such a control fails | |

We could have taught the judge when a 503 is rightful. That depends on whether a gateway's disk had room, which a history of answers doesn't show, so a fault that knows makes the demand.
The rate's bound allows each gateway its share beside the scheduler's count, since a call between them may time out on a busy machine. With two gateways it therefore misses an excess of under a half.

## The last long check

The same review then ran 1ee043d, after which the system's code did not change. It used 30 virtual machines (AMD EPYC, AVX-512) and about 75 core-hours. No run was repeated.

**These runs broke promise 5.** We first reported that no promise was broken, and wrote each cause of lateness into the promise as a limit. The requirements allow no such limit.
[The checker is stricter now](strict-checker.md).

### On 16 machines

To repeat it, take five machines of 2 cores for the stores, two of 4 for the gateways, four of 4 for provers, four of 4 for replicas, and one of 8 with 32 GiB for the checker. You need a way to
drop packets between them, and to cut a machine's power so that it loses its unsynced writes.

1. Lay the cluster out on the checker's machine, as [on many hosts](../docs/guides/operations.md#on-many-hosts), and copy each folder to its machine. Run each node under a supervisor that records its exits.
2. Start the checker. It proves and publishes for two minutes, and then offers the load.

       checker watch --binary sliceproof --dir cluster --out long --seed 41 --large --models 4 --rate 400 \
         --then 420s=2500,480s=400,1110s=2500,1230s=400 --switch-every 40s --revoke-every 20s \
         --duration 1080s --calm 200s --roll-out 200s --strip --patience 10m

3. Run `keys replace certificates` every 65 s. Meanwhile play three lanes of faults side by side: one on the network, one on the stores, and one on the gateways and provers.
   In each lane a fault lasts 4 to 25 s, and the next follows within 11 s. Wipe and damage only the same two stores, so that a majority is never impaired. Start every node that you stop.
   We played three rounds of 270 s, and ended with a power loss of all 15 nodes.
4. Before the calm begins, stop the replicas and two provers, so that the second surge is a flood. Cause no fault after that.
5. When the checker asks, restart the gateways, and stop two of the three stores that were never damaged. Run `fsck` on each store's data, and read the supervisors' records.

| Faults | |
|---|---|
| 42 partitions, 13 of them one-way | Among the stores, also into three sides; a split brain; provers from the rest; a gateway from the stores, or from the other gateway |
| 43 power losses | A store, a gateway, a prover or all the replicas; all the stores 6 times; every node once |
| 9 pauses, 9 stops by SIGTERM | Of every role |
| 12 of flipped bits, 6 wiped stores | One bit in each of three kinds of file: state, index, segments and blobs. Three of the 12 were in a running store |
| 6 wrong clocks | One store's or gateway's, 400 s ahead |
| 3 lying provers, 3 slow disks, 3 lossy links | 30 operations a second; 10% of the packets lost, and the rest 50 ms late |

All but two of the 136 overlapped another. Six of the 15 replacements of the certificates could not tell every node.

| Promise | What the 7,210,729 calls showed |
|---|---|
| 1 | 1,450,378 receipts verified, and `audit` verified the archive. Only the lying machine was accused of cheating |
| 2 | 681,119 accepted, and as many results; none failed, and nothing was listed again. 216,926 duplicates and 157,398 conflicts were answered rightly |
| 3 | All were read again, through restarted gateways, from three stores of which two had been wiped |
| 4 | 36 switches, none with an unknown effect |
| 5 | 236,302 were refused. None was provably late, but 10,223 were seen late: p50 15.5 s, p99 95.5 s, worst 169 s. In the calm, with its flood, all 187,740 were on time, and the worst took 83.8 s |
| 6 | No node exited by itself, and each exited with 0 on SIGTERM. `fsck` found no damage. The longest gap in acceptance was 25.7 s, during a partition of 25 s that left no quorum |
| 7 | Every answer was one that is documented, and the forbidden model was never served. 1,612,538 calls got 503 or nothing |
| 8 | 50 tokens were revoked, six while a gateway could not be told. None of 37,641 answers went back on a change |
| 9 | The archive held all that was signed for |

At their peaks a prover held 7,608 MiB, a gateway 1,937 and a store 1,453.

**The late requests** were all first sent within 67 s. Two stores were cut off while a third lost its power, and a restarted store counts only once a majority has vouched for it, so there was no quorum for 26 s.
The surge to 2,500 a second began 6 s into that. For the next 100 s one gateway or the other was mostly stopped, cut off or on a wrong clock, and the scheduler was elected four times.
The checker's clients send again after 6 s, and bound nothing. They reached 14,000 submissions of 6.5 kB a second, and most of those got no answer. The storm ended when both gateways were back.

| Of the 10,223 | |
|---|---|
| 9,021 | Had their result within 90 s of first being told that they were accepted. The time went into submitting, though an unanswered submission may have been recorded |
| 1,142 | Did not, but another client had a result of the same batch within 59 s of that |
| 60 | Can't be placed, since their batch is unknown. The worst three were still sending a duplicate or a rival, and had not asked for the result |

The 26 s with no quorum may cost time, but callers with no bound may not: they should have been told busy. So this broke promise 5. We did not separate the gateways' queues from the checker's own, though the checker was held up for only 6 s of those 120.
We did not try the same faults with the project's clients, which do have a bound.

Full disks, restores and external storage have still not been tried on separate machines.

### On single machines

Eight machines of 8 cores each ran this, with the seeds 316 to 323. Odd seeds had five stores and even ones three. Seeds 317, 318 and 321 had 200 requests a second.

    F=flip-stopped,flip-running,aim-stopped,aim-running
    checker run --dir run --seed 316 --stores 3 --rate 20 --faults all,$F,$F,$F --rounds 2 --deadline 40s --wave 8s --revoke-every 20s --calm 60s

That made 1,096 faults of 57 kinds, of which 256 flipped bits. No answer was false. All 634,821 accepted requests had a result, none was provably late, and the 32,152 of the calms were on time.
One store exited, with no byte left, which is allowed. Leaving out those that were open during a restore, 491 were seen late:

| Seen late | The worst | What the worst of each stretch met |
|---|---|---|
| 441 | 95 s | A gateway's clock was a year off for 73 s, and the client drew that gateway ten times running |
| 6 | 48 s | The client waited at a gateway whose clock was wrong |
| 5 | 41 s | The client waited at a gateway that was cut off from the stores |
| 39 | 52 s | The stores had no quorum twice, and the provers were throttled. These results were late themselves |

Only promise 6 had told of the first three rows, and only of the clock. We then listed them among the limits of promise 5, but they broke it, since the other gateway could have answered in time.

### The planted bugs, again

All 43 were caught at the first attempt, each after a control that passed. The three on external storage ran on a shared machine of 32 cores, and the rest on six machines of 8.
A rehearsal had found that `four-versions` no longer compiled after the planner was split. `make test` then checked only that a planted bug's text still applied. It [now compiles each](bugs/fixed/K18-planted-bugs-were-not-compiled.md).

The control of `never-busy` passed 15 times of 15, on 14 machines. Its p99 was 13.5 to 16.4 s against the deadline of 20 s, the worst result took 17.0 s, and none was provably late.
