# The promises, before and after the first fixes

An independent review ran [the second checker](../test/promises) against [its frozen list](../test/promises/PROMISES.md), with every node its own process on one machine. Another repeated that once most of [the fixes](bugs/README.md) were in.

| | Version 0.1.0 | With the fixes |
|---|---|---|
| Random runs | four, with 183 faults and 41,150 accepted requests | three, with 149 faults and 32,456 |
| A lost request or a wrong score | none | none |
| Two outcomes for one ID | 30 IDs, after `store replace` (S1) | none |
| Broken promises | 2, 6, 7, 8, 11, 12, 14, 17, 18, 24, 28, 32, 34, 39, 40, 54, 57, 64 | 11, 12, 14, 18, 24, 32, 34, 36, 64 |
| Their bugs | S1, S4, G1, G8, P3, P5, P6, P7, and P8, which was new | P2, P3, P8, G13, and P9 and P10, which were new |

The second check ran at 3f52138, ecdfc33 and f9cd871, and its random runs only at the first two. In one of them 60 requests took up to 68 s under a deadline of 60, amid faults.
Two more random runs, at 2538404 and at 44b0cb9 with five stores, played 93 faults over 25,434 accepted requests. Each broke only promise 18, and the case that each printed was P9.
Neither check covered promises 13, 25, 37, 38, 42, 44 to 50, 53, 63, 65 or 67 to 79. That leaves out PostgreSQL and S3, losses of power, damaged disks, restores and the importer. The first did not cover 36 either.

## What the fixes cost at the peak

    sliceproof bench --model large --provers 2 --rate 400 --duration 2m --faults stall=0.005,hold=120s

This ran three times for each commit, alternately, on 32 cores of an AMD EPYC that did nothing else. Each run verified 47,551 results. Only the end of each report was kept, so the latencies are those of the seven or eight lightest tenants, of whose requests none was refused or late.

| | 09d26a3 | a0cf17a |
|---|---|---|
| Core-seconds a result | 0.0511, 0.0512, 0.0495 | 0.0513, 0.0499, 0.0492 |
| The worst of those tenants' p99, in seconds | 7.4, 7.5, 6.8 | **11.1**, 6.0, 7.3 |
| The gateways' peak, in MiB | 1,051, 1,032, 1,060 | 1,352, 1,048, 1,282 |

The cost of a result has not moved. The run with 11.1 s was not traced. Each bug's page has the costs that this load does not meet.

## The second set of fixes

An independent tester checked dfa11fa, and the code as fixes came in, up to c1ee801. It made eight random runs, with 503 faults, 90,000 accepted requests and 830,000 calls, and played about twenty set scenes.
Four runs were on PostgreSQL and S3, and seven had losses of power. No accepted request was lost, no ID had two outcomes, and no score was wrong.

| Promises | |
|---|---|
| Held | 1 to 10, 12, 15 to 17, 20 to 23, 25 to 33, 35, 37, 39, 43 to 47, 49, 52 to 59, 62 to 65, 67 to 70, 73 to 79. Of those, 12, 39 and 73 to 78 had only light checks |
| Broken, and since mended | 14 and 24 (P3, P12), 18 (P9), 19 (P14), 38 (P11), 40 and 41 (P14, P15), 42 and 48 (P12), 50 and 51 (P13), 60 (P16) |
| Broken | 11 (P2), 34 (P8) |
| Not checked | 13, 36, 61, 66, 71, 72 |

Two more testers took the clients and the operator's tools, and found 17 bugs, some of which broke promises that this table has as held. Ten more then attacked the fixes, and each found a way around one. Each bug's page says who found it.

Another tester repeated the check between 7efdc08 and 1709c61, with three random runs of 200 faults and 34,347 accepted requests, and 25 scenes. All passed, and nothing was lost, wrong or failed.
Two of the runs shared their cores, and had many late results. Its own scenes broke promises 14 and 24 (P17), and 34 and 37 in spirit (C35, P18). It did not check 13, 23, 36, 71 or 72, nor the known issues.
Other testers broke 71 (A93 to A96, A100 to A103), and 16 and 17 in the move to PostgreSQL (G40 to G42).

The same benchmark as above ran three times for each commit, alternately. Every run verified all 47,551 requests, and none was refused or late.

| | dfa11fa | 3fa8d69 |
|---|---|---|
| Core-seconds a result | 0.0490, 0.0498, 0.0473 | 0.0473, 0.0487, 0.0477 |
| p99 of all requests, in seconds | 8.8, 7.0, 6.7 | 6.6, 6.1, 7.0 |
| The gateways' peak, in MiB | 1,105, 1,062, 1,337 | 1,059, 1,047, 1,038 |

That model has no flag for clamps. A file from `quantize_static` now has one, and costs up to 46% more (A44).

## The third set of fixes

An independent tester checked 55c9ff5, with three random runs of 164 faults and 20,328 accepted requests. Another repeated that between 82ba4b2f and 513b6e1a, with four runs of 208 faults and 27,709.
Both used both kinds of storage, and played nearly every scene. In those runs no accepted request was lost or failed, no ID had two outcomes, and no score was wrong. One run on PostgreSQL had 193 late results amid faults, which were not traced.

| Promises | |
|---|---|
| Broken at 55c9ff5, and since mended | 14 and 24 (T1, T4, T20), 44 and 56 (T2, T5), 59 to 62 (L1 to L5) |
| Broken | 14 and 24 (T21, T23), 37 and 42 (T22), 36 and 48 (T3), and whatever the other known issues break |
| Not checked on the later code | 13, 36, 71, 72. Promise 72 held at 55c9ff5, and the benchmark below serves the load of 13 |

The scenes `cold` and `rollout` each refused some of a light tenant's requests once, on shared cores. Both passed on idle ones.
Other testers lost confirmed data by set faults and commands (O1, O20, O27, O80, O102, O103), which were mended, and gave an ID two results from an old copy of a folder, of which O120 was mended last.

| Long check | Commit | Result |
|---|---|---|
| `check-bugs` | about 55c9ff5 | 38 of 43 at first, three at a time on six cores. Three more were caught with more cores. Two were no longer caught, and are again (K56) |
| `check-importer`, `check-damage` | 55c9ff5 | passed, before that set's changes to the importer |
| `check-prepare`, `check-large` | before A130 to A141 | passed |
| `check-worlds` | 55c9ff5 and 513b6e1a | passed |
| `check-drills` and `check-external` | 94f6d72a | `stores`, `clients`, `false-boundaries`, `unequal-memory`, `retired-versions`, `burst` and `slow-storage` passed. The rest were not run |
| `check-race` | 513b6e1a | three packages of four passed. The run was stopped in `external` |
| `check-floods` | 513b6e1a | the first half passed. The run was stopped in `test/floods` |
| `check-faults`, `check-kubernetes` | | not run |

The same benchmark as above ran three times for each commit, alternately. Every run verified all 47,551 requests, and none was refused or late.

| | 55c9ff5 | b501d289 |
|---|---|---|
| Core-seconds a result | 0.0489, 0.0495, 0.0490 | 0.0486, 0.0479, 0.0482 |
| p99 of all requests, in seconds | 9.3, 7.3, 7.1 | 6.7, 6.7, 7.7 |
| The gateways' peak, in MiB | 1,076, 1,107, 1,047 | 1,067, 1,072, 1,207 |

## The last set of fixes

An independent tester checked 0deb9925, with eleven random runs of 1,021 faults and 51,556 accepted requests. Nothing was lost or wrong. It broke promises 14, 24, 37, 42, 44 and 48 (T30 to T32), and those cases were mended.
Other testers gave one ID two results by operators' commands (O131 to O133, O136, O150, O171, O172, S93, S94), and got wrong scores with no mark from `prepare` (S90 to S92, L40, L60, L62, L70, L73, L75). The README lists what is left of those.

Another tester made the final check, at 4b981500 and 115ae77d, after which only `prepare` changed. It made 49 runs, with about 410 faults and 161,000 accepted requests, on both kinds of storage.
No accepted request was lost, no answer was false, and no request failed but the one that a scene makes fail. The runs shared their cores with other work, and many results were late: from half to 95% of those that were timed in the four random runs.

| The 60M model, at 400 a second | Accepted | Late | p99 |
|---|---|---|---|
| 21 faults in 200 s, with about half of 24 cores taken by other work | 48,746 of 81,547 | none | 85.5 s |
| Stalled tasks only, for 100 s on 16 cores | 40,077 of 41,017 | none | 35.9 s |

So that check did not show 400 a second under faults.

| Promises | |
|---|---|
| Held | 1 to 3, 8 to 10, 16, 19 to 22, 25 to 33, 35, 38, 41, 43, 45, 50, 52, 54 to 58, 60, 62, 63, 65, 67, 69, 70, 73 to 77, 79. So did 13, with stalls only and 2.3% refused, and 72 in a light check |
| Broken in that check | 34 and 37 (T70), 42 (S86), and 23, which gave way to 14 (P3) |
| Broken by known issues that the check did not play | 4, 6, 7, 17, 18, 47 and 66 (K4, O136, X45); 5 and 40 (S4); 11 (P2); 12 (C51); 14 and 24 (T1b, T21); 15, 49, 51 and 53 (U14); 36 (T3); 39 (K5, K17); 44 (S85); 46 (S10); 48 (T3, S85, S86); 59 (O84); 64 (G13, K2); 68 (S95); 71 (the known issues of models) |
| Not settled | 61, since the scene `clock` had 234 late results on shared cores, and was not repeated. It exits 0 all the same, which is a gap in that scene |
| Not checked | 78 |

The scenes `rollout` and `surge` each failed once on shared cores, and passed on idle ones. `no-bucket` had 33.6 s without a result (S86).

The long checks ran side by side, on fewer cores than they ask for.

| Long check | Commit | Result |
|---|---|---|
| `run-faults` | e247fb0d | **Failed.** It played all 392 faults over 81,063 accepted requests on three cores. None failed, and faults explained all 2,144 late ones. At the end a damaged segment waited over four minutes for its repair (S96), so the calm and the last reading were not reached. It was not repeated |
| `run-faults-apart` | e247fb0d | **Failed** on two cores, at its 52nd fault, by S96. No fault explained 26 late results, which came while seals waited for a core |
| `run-faults-apart` | 4b981500 | Passed after that fix, on five cores, with 57 faults and 51,103 accepted requests. Faults explained all ten late ones |
| `run-external`, with 2 rounds of its 12 | 29712d0a | Passed, with 34 faults and 1,208 late results, which faults explained. Two earlier runs ended at K58, and we stopped a third after 81 faults |
| `check-kubernetes` | 80c6668f | **Failed** on three cores. Five parts passed. In the sixth the third prover did no task, which we have not traced, and the seventh was not reached |
| `check-bugs` | 4b981500 | **Stopped** after eight bugs, two at a time on five shared cores. Three were missed: `last-writer-wins`, `stale-read` and `segment-skipped`. On fifteen cores the first two were caught, and `segment-skipped` was missed again, which we have not traced |
| Fresh worlds | before T53 | 10 of 2,000 failed (K9) |
| `check-race`, `check-floods`, `check-importer`, `check-large`, `check-prepare`, `check-damage`, `check-worlds`, `check-drills` | | not run again |

The first runs of both `run-faults` ended at K57. The first reviews' reproductions were run again, between 983186e2 and 91d7b296. All passed but five.
S4's and K9's fail, as their known issues say. X9's set-up makes a move that is now refused, and it passes once the stores are left running. P5's set-up expects a partial acceptance that no longer happens.
W1's on real processes refused 81% while other work filled its cores, and 52% on idle ones, so it is listed as open. Its simulation passes.

The same benchmark as above ran three times for each commit, alternately. Every run verified all 47,551 requests, and none was refused or late. It uses the built-in stores, so the costs on PostgreSQL and S3 were not measured.

| | 09d26a3 | 4b981500 |
|---|---|---|
| Core-seconds a result | 0.0502, 0.0477, 0.0488 | 0.0484, 0.0486, 0.0494 |
| p99 of all requests, in seconds | 7.8, 6.6, 7.0 | 7.8, 6.2, 6.9 |
| The gateways' peak, in MiB | 1,034, 1,038, 1,072 | 1,307, 1,071, 1,191 |
| The provers' peak, in MiB | 7,112, 7,174, 6,722 | 8,583, 6,645, 6,650 |

## The rules of 0.2.0

An independent tester checked [the lease](lease.md), switches, revocations, [served time](served-time.md), moves and the migration, with every node its own process on one machine. It added promises 80, 81 and 85 to 90 to the list.

**The random runs broke nothing**: ten runs, with 524 faults and 23,951 accepted requests, of which none failed. Each seed was new, and was run once. The first is of 73602a52 and the last two are of c75323ad, which has all the fixes below.
Several runs shared three cores with other work, so lateness is only reported. Of the plain requests, a *late* one was pending in a call that began after its deadline, and the client of an *unseen* one had no outcome by then. Neither was traced.

| Run | Faults | Accepted | Plain | Late | Unseen |
|---|---|---|---|---|---|
| `recorder.py --seed 36101 --seconds 120 --rate 10` | 40 | 3,701 | 976 | 0 | 0 |
| `recorder.py --seed 36102 --seconds 120 --rate 10 --external` | 37 | 3,691 | 888 | 0 | 81 |
| `overlap.py --seed 36103 --rate 8` | 57 | 1,335 | 1,025 | 0 | 0 |
| `overlap.py --seed 36104 --rate 8 --external` | 58 | 1,479 | 1,172 | 0 | 64 |
| `recorder.py --seed 36105 --seconds 120 --rate 8 --stores 5 --power --keys` | 53 | 3,258 | 834 | 0 | 0 |
| `overlap.py --seed 36107 --rate 8 --stores 5` | 100 | 1,505 | 1,155 | 0 | 5 |
| `recorder.py --seed 36108 --seconds 120 --rate 8 --external --power` | 39 | 2,174 | 689 | 135 | 271 |
| `recorder.py --seed 36109 --seconds 120 --rate 8` | 37 | 3,522 | 839 | 0 | 0 |
| `overlap.py --seed 36112 --seconds 120 --rate 8` | 69 | 1,102 | 908 | 8 | 67 |
| `recorder.py --seed 36113 --seconds 100 --rate 8 --external` | 34 | 2,184 | 588 | 184 | 234 |

**Set scenes, and reading the code, found five bugs.** Four are mended, and one is narrowed.

| Promises | |
|---|---|
| Held | 1 to 10, 14 to 22, 24, 26 to 33, 39 to 41, 46, 48, 50, 51, 53 to 60, 62, 64, 70, 78, 79, 84, 86, 88 and 90. So did 87, in one light scene |
| Broken, and since mended | 85 ([B1](bugs/fixed/B1-a-new-token-was-called-invalid.md)); 83 ([B2](bugs/fixed/B2-replaced-machines-granted-a-lease.md)); 47 and 67 ([B3](bugs/fixed/B3-a-restore-hid-a-stop.md)); 23 and 81 ([B4](bugs/fixed/B4-restored-requests-failed.md)) |
| Broken, and narrowed | 49, after a restore that has accepted the loss ([B5](bugs/fixed/B5-a-revoked-token-worked-just-after-a-restore.md)) |
| Not checked | 11 to 13, 25, 34 to 38, 42, 43, 45, 61, 63, 65, 66, 68, 69, 71 to 77, 80 and 89, and 82's limits of time. A prover lied in the recorder's runs, but no ban was judged (52) |

These scenes found nothing. No minority caused a false stop, in them or in any random run.

- Of six switches that named the same last one, one was made, in 40 rounds on each storage. A plain HTTP switch that was abandoned at a paused gateway undid nothing, in 16 tries on each.
- Every client read its results with one store lost for good, while the other stores and the gateways restarted; and with either standby of three database servers paused, unheard or killed.
- A gateway that was paused inside a transaction held up another's reads by 1.3 s at most, and none was refused.
- Stores that had stopped went on with no loss when their newest disks were put back.
- Clusters of 0.1.0 were migrated after a replaced store, a restore, a go-on, a move to PostgreSQL and replaced keys. Each was then backed up, moved into a new cluster and audited, and every receipt kept its bytes.
- 0.1.0 finished its open request after this release had run on its data, and after this release had restored its backup.
- The scenes `snapshots` and `minority` on both kinds of storage; `old-store`, `go-on`, `forty`, `hung-tokens`, `restore`, `move` and `old-database`.

**The tests that these rules deleted or changed** were read against the new promises. Each that went had checked a deleted mechanism or a withdrawn promise, or has a successor. Two checks of the upgrade had been loosened, and are strict again:
a 410 must keep its body but for the field `code`, and an inclusion file after a restore must be signed by the log's key. That a revocation holds while a gateway's disk hangs is now checked only by the scene `hung-tokens`, and so not by `make test`.

## The long checks on the way to 0.2.0

The timed runs had six cores, of a machine of 32. The others ran at the lowest priority on whatever cores were idle, under a load average of 30 to 300, so they were often starved.

| Long check | Commit | Cores | Result |
|---|---|---|---|
| `run-faults` | 0863b74b, with the lone request described below | six | **Failed**, after all 393 faults and 68,618 accepted requests. None failed, no answer was false, and faults explained all 68 late ones. The build cache had been trimmed meanwhile, so the checker could not start its timekeeper from its own file. That ended the run after the calm with requests still open, and the judge found promise 5 broken there: 4,383 of 4,429 were seen on time, and none provably late. The last reading was not reached. The checker now starts its children through `/proc`, and a short run with its file deleted passed. The long one was not repeated, and predates the lease and the new roles |
| `check-kubernetes` | 51ada5b5 | six | **Stopped** in its fifth part, after four had passed. It waited for exactly two nodes with the newest keys, and the schedulers and sealers make six. It now waits for six |
| The same with that change, but for the third and fourth parts | 51ada5b5 | six | Passed. All three provers did tasks, so the earlier failure on three cores did not recur, and is still not traced |
| `check-damage` | c35013e1 | idle ones | Passed |
| `check-race` | c35013e1 | idle ones | **Failed** in `store/builtin/server`, and passed in the other three packages. No race was reported. In "a follower hears of every change" a request was told busy twenty times, and that panic ends the package's tests. The test fails alone too, both at the lowest priority and on six cores at the usual one, so starvation is not the cause. That last run spent 258 s of 344 in the kernel. The cause was [the detector's own page faults](race-detector-time.md) |
| `check-bugs`, without the controls | 2b318d58 | idle ones | **Stopped** after 16 of 43 bugs, of which 13 were caught. The runs of `stale-read` and `stop-hangs` were starved, and ended before the bug could show. `no-lease` was planted wrongly: it forgot the very token that it should let in. Planted anew, it was caught |
| `segment-skipped` and `abandoned-switch`, with their controls | 0863b74b and before e62a36b1, each with its change to the checker | idle ones | Both were caught, and both controls passed |
| `run-abandoned-switch-external` | e62a36b1 | idle ones | Passed |
| `check-importer` | 14b7d479 | idle ones | **Stopped** in its first part after 39 minutes, with no verdict |
| `run-faults-apart`, `check-floods`, `check-drills`, `check-large`, `check-prepare` | | | not run |

Three gaps in the checkers were closed.

- **`segment-skipped`** shows only if the very next segment decides a request that is followed in a party. Under load earlier batches are always on their way, so that was about one request in 900. Each run now follows one lone request after the load.
- **The scenes `cut` and `clock`** returned the status of `load`, which ignores lateness. They now read its count. With the provers paused for 35 s, `load` exited 0 with 2,315 late results, and `cut` exited 1. Neither scene has been run without that pause since.
- **Both judges excused a switch of unknown effect for ever**, so neither could see [F1](bugs/fixed/F1-an-abandoned-switch-undid-later-ones.md). It may now take effect only until a switch that began after its command ended has done so.
  Ending its span at the later switch's acknowledgement would not do, since the two could then be ordered either way. So the model's register holds when the latest switch that took effect began.

## After the last fixes to the lease

An independent tester repeated the check at 2c039cf0. Each random run had eight cores, and a new seed that was run once. The recorder's deadline is 60 s, and `overlap.py`'s is 90 s. None of these runs broke a promise, and no request failed.

| Run | Faults | Accepted | Plain | Late | Unseen | Longest wait |
|---|---|---|---|---|---|---|
| `recorder.py --seed 47201 --external` | 44 | 10,204 | 3,129 | 0 | 0 | 42.6 s |
| `recorder.py --seed 47202 --stores 5` | 45 | 12,010 | 3,288 | 0 | 0 | 10.2 s |
| `recorder.py --seed 47203` | 53 | 12,654 | 3,062 | 0 | 0 | 16.1 s |
| `overlap.py --seed 47205 --external` | 50 | 2,845 | 2,155 | 0 | 0 | 41.0 s |
| `overlap.py --seed 47204`, while other work had 2.9 of its cores | 84 | 2,741 | 2,040 | 0 | 0 | 35.7 s |

So the lateness on PostgreSQL did not recur on idle cores, and 0.1.0 was not run for comparison. The seeds that had shown it were not repeated, nor was `--power`.

| Other run | Cores | Result |
|---|---|---|
| `left-behind.py snapshots`, on both kinds of storage | four | Passed |
| `scenes.py cut` | eight | Passed. All 17,937 of the Go client's results were verified, and none was late |
| `scenes.py rollout` | eight, of which other work had 3.5 | Passed. None of 6,336 sampled was late |
| The planted bugs `no-lease`, `tokens-turned-away` and `segment-skipped`, without the controls | eight, shared by the three | All were caught |
| `check-kubernetes` | four | **Failed** in its sixth part, and the seventh was not reached. Five passed, with the upgrade and the replaced keys under load. The sixth offers 1,000 a second and waits for three provers. The gateways accepted 425 to 627 a second, and counted none as busy. The scheduler wanted two provers, and the autoscaler went to two and back. Four cores may be too few to offer that load, but we have not traced it, and it was not repeated |
| `check-kubernetes` again, at b42ca613 | ten | All seven parts passed, in 360 s. So the sixth has passed on six and ten cores, and failed on three and four |

**Two changed tests were less strict** than those that they replaced.

| Change | Verdict |
|---|---|
| The key audit counts a hash of bound wires as computed (75cc7338) | **Looser, and mended.** It no longer noticed a hash whose comparison had been lost. A result must now be read by something, and the new test passes on the old audit too. A result that only an unread gate reads still goes unnoticed |
| The limit on a receipt leaves out the card (0fc42b21) | **Looser**, by the 8 KiB that it allows the card. The longest receipt is 106,196 bytes and a card of 6,810, which is 366 over the old limit. It is left so, since stacks will replace that limit |
| `startSecondOfAMajority` (38ed41fa) | As strict. The stores still had no quorum 8 s after it returned, in both tests |
| A request with no stamp never fails (18527e2a) | The rule changed. The new test fails on the old code, and both kinds of storage keep the stamp of every newer request |
| The Kubernetes test waits for six nodes (dcbe16f3) | Stricter, since it is still an exact count |

**Each call's mark** (57f8f51f) was read for a false stop, and we found none. A mark names only applied state, and a store that is behind it asks its leader anew before it judges. A follower that lags now pays that round trip more often, which was not measured.

## Jobs, classes and encryption

An independent tester added promises 91 to 105, and taught both checkers jobs. The first judges each line as it does a lone request. The second also judges the listing, usage, and a job's class.
All runs shared three cores with each other and with other work, so none judged time. Each seed was new, and was run once.

**No run lost accepted work, gave a wrong score, or gave two outcomes.**

| Run | Code | Faults | Accepted | Jobs | Their lines |
|---|---|---|---|---|---|
| `checker run --seed 44001`, with no jobs | before the fixes | 60 | 2,689 | | |
| `checker run --seed 44003 --job-every 1s`, **unfinished** | before | 60 | 3,144 that had a deadline | 672 | |
| `TestShortRun` and `TestShortRunOnExternalStorage`, with jobs | a7cd8512 | 23 | 3,166 that had a deadline | | |
| `overlap.py --seed 44002 --jobs 0.7` | before | 51 | 542 | 71 | 8,793 |
| `overlap.py --seed 44004 --jobs 0.7 --external` | before | 37 | 399 | 63 | 3,751 |
| `overlap.py --seed 44005 --jobs 0.5` | a5246b6f | 55 | 403 | 44 | 11,859 |
| `overlap.py --seed 44006 --jobs 0.4 --external` | d37ce394 | 31 | 299 | 27 | 5,803 |
| `open-jobs.py zones` | d37ce394 | | 260 | 44 | 2,046 |
| `open-jobs.py zones external` | c05fa6fb | | 253 | 35 | 7,502 |
| `open-jobs.py restore` | before | | 23 | 24 | 19,927 |
| `open-jobs.py restore external` | d37ce394 | | 31 | 25 | 19,105 |

**Three runs failed by the checkers' own mistakes.**

- Run 44003 put lines' IDs into a wait for many, which takes only lone ones, and was stopped before its audit and its last reading. Its judge also took a job's answer for each line's. The mended judge finds nothing in that history,
  once those waits' demands are left out. Faults explained its 77 late requests.
- The first `zones` gave the audit an erased tenant's acceptances, which it can't match, as the guide says. The audit's words for that are "have no outcome".
- The first `restore external` did not record a call that it had abandoned, and kept a cursor past the restore.

**Set scenes found two bugs**, which are mended: [B7](bugs/fixed/B7-bulk-lines-failed-for-having-waited.md) broke 96, and [B8](bugs/fixed/B8-a-slow-upload-was-called-an-outage.md) gave the wrong status. These scenes were played on the built-in stores only, are not kept, and found nothing:

- A cluster of 0.1.0 was migrated, sent jobs, given its first master key, listed and audited, and a tenant was erased.
- Each store's pieces and keyring were damaged in turn. The open job of 20,000 lines was then restored into a new cluster with another master key, and finished.
- `submit --job` was killed 25 times, beside kills and switches. All 6,000 scores were right, and the archive had each once.
- An upload lasted 143 s, another met SIGTERM, and twenty calls had odd or malformed input.

**Planted bugs.** Seven are new, and each is caught. `half-a-file-taken` was missed until a broken upload's lines arrived before the break. `disk-trusted` fails its run, but under promise 3 in place of 2, since the stores
stop and wait for an operator. So `check-bugs` calls it missed. The other old ones were not run. No bug is planted for zones or erasure.

**Not checked:** the classes' times (100), adding nodes (102), inputs, outputs and weights in storage (103), that erased rows are unreadable (104), 105 beyond the API's answers, and a job that a go-on loses.

**Changed tests.**

| Change | Verdict |
|---|---|
| Nineteen seeds left K9's tests (3e20d13f) | **Gone, and put back.** Eighteen pass, and now must. World 370 still refuses 7% of a light tenant's requests, and is marked again |
| A receipt may have 200 KiB in place of 110, and `submit` 2,560 bytes a claim in place of 2,048 | Looser, for the larger seal and the batch's place |
| The worlds excuse bulk from the deadline, and let a flood refuse a light tenant of a lower class | As strict for live work |
| The seal's tests, and the forgeries of a root | Moved to package `seal`, and rewritten for stacks |
| A refused `infer` gives back its permits | Gone with its cause, since rows are admitted all or none |

## Deletion, the cold tier and canaries, together

`together.py` and `commands.py`, and reading beside them, found Q1 to Q7 in [bugs](bugs). These runs came after the fixes. Two at a time shared four crowded cores, so none judged lateness. Each checked that nothing was deleted early.

| Commit | `together.py` | Faults | Requests | Jobs' lines | Verdict |
|---|---|---|---|---|---|
| 21bc7aa7 | `--seed 31` | 59 | 1,833 | 16,971 | held |
| 21bc7aa7 | `--seed 34` | 46 | 1,912 | 13,545 | held |
| 21bc7aa7 | `--seed 33 --retention 0` | 47 | 1,523 | 8,449 | held |
| 21bc7aa7 | `--seed 32 --external` | 30 | 1,684 | 10,039 | **5 was broken for 27 requests** |
| with Q7's fix | `--seed 35 --seconds 100` | 29 | 1,164 | 4,877 | held |
| with Q7's fix | `--seed 5 --seconds 100 --retention 0 --external` | 24 | 964 | 4,431 | held |

Those 27 were seen pending, and then not found 69 to 83 s later, under a retention of 60 s. The database had one fault after another in between, and their clients got no outcome. Usage counted one for every accepted request.
So they had outcomes, since usage is counted in the transaction that commits one, and those expired unread. That run's record was not kept.

The code has no other way to a 404. Only a segment's commit, or an operator's repair, removes an open request. And an age is timed from a mark that follows the commit, so a segment that is dated long before its commit is deleted no sooner.
The judge could not tell that from a loss. `expiry.py` now matches every accepted request to a result of its own in the log, a retention before its 404, and counts the retention from when it was last pending.

| Run, on PostgreSQL | Expired unread | Verdict |
|---|---|---|
| `--seed 32` three times, once beside six busy loops | 0 | held. In the two that were timed, the gateways never all went without answering for over 16 s |
| `--seed 32 --retention 10` | 6, after 503s alone | held |
| The gateways down for 75 s, under a retention of 60 | 21, which the old rule calls lost | Each is in the log. Usage counted one more than the clients knew of, which we take for a submission whose answer was lost, and which was sent again after it had expired |
| The like, with one open request deleted by hand | 47 | **5 is broken**, as it should be |

Why the first run's clients had no answer for a whole minute is not known. [R1](bugs/fixed/R1-a-gateway-stayed-down-after-a-failover.md) could keep a gateway down for longer.
The match is by tenant, version and time, so the result of a request whose every answer was lost could stand in for another's. An unread score is compared with nothing.

No script checks promise 109, nor that an old master key reads nothing later.

## `make check`, before the release of 0.2.0

An independent tester ran these parts between 0570f8ac and ce11f12c, up to twenty runs at once, on a machine whose cores were mostly under 5% idle. A run had about one core, where it asks for eight.
So a run that broke only a limit of time counts as **not judged**. No run found a wrong score, a second outcome or a lost request. They found [R1](bugs/fixed/R1-a-gateway-stayed-down-after-a-failover.md), [R2](bugs/fixed/R2-a-lost-job-hid-its-results.md) and [R3](bugs/fixed/R3-fsck-reported-damage-that-was-none.md).

| Run | Result |
|---|---|
| `run-faults` | **Not judged.** It ended at its 102nd fault of 413, when two empty stores had copied 976 of 1,381 segments in the four minutes allowed. The whole run had 0.94 of a core. It was not repeated |
| `run-faults-apart` | It reached its end, and no answer was false. **Time was not judged**: on 1.1 cores, no fault explained 196 late results and 7,439 calls |
| `run-external` | **Failed** by R1, and then by R2. With both fixes, 3 rounds of its 12 reached their end with no false answer, on 0.94 of a core. **Time was not judged**: no fault explained 199 late results and 11,860 calls. One switch exited 1, by the checker's own race |
| `run-cold` | Passed at the third run. The first had 0.9 of a core, and refused work for four minutes after a restore: it made dozens of batches of one to four requests, which we have not traced. The second **failed** by R3 |
| `run-slow-storage` | Passed with half of the cores idle. On crowded ones 12 results had been late, while a batch of one row took 54 s in place of 2.4 |
| The rest of `check-external`, `check-damage`, and `check-drills` but for `unequal-cores` | Passed |
| `check-promises` | Passed, after two scenes were mended. Four runs were stopped for want of memory, and begun again |
| `check-race` | Three packages passed. `store/builtin/server` was told busy twenty times on crowded cores. On freer ones it **failed** by a race in a test's own counter, which is mended |
| `check-kubernetes` | On six cores, six parts passed, with autoscaling. The seventh **failed**, since a panel shows the age of a backup and none had been taken. It takes one now, and a later run of the whole passed. On crowded cores autoscaling had failed twice. In the run that we traced, the gateways refused nothing, so the client had held back 73% of its load |
| `check-bugs` | Every bug was caught, eight only after they were mended, but for `never-busy`, which was stopped at 12 GiB. Only eight had their controls |
| Known issues | The tests of S4, S10, T3, G13, G19, K2, C10, P8 and O84 still fail. Those of K9 and T70 passed. P2, G23 and M13 were not tried |

| What had gone out of date | Now |
|---|---|
| `edges.py roles` named no release, which nodes now demand | It names one |
| `edges.py hung-tokens` hung, since `prover revoke` wrote to a frozen disk | It runs from a copy of the operator's folder |
| The checker replaced the admin's token during its own switch | It lets the switch end |
| A gateway's mark turned five planted bugs into a stop, or hid them | They take the mark out too |
| `cached-version` and `held-up-switch` showed only for an instant | They last longer |
| `four-versions` is now stopped by `model activate` | It must be caught by that refusal, so no bug is left that only `--light` catches |

The scenes `migration.py` and `open-jobs.py classes` are new, with planted bugs for zones, sealers and the migration.

## Once more, on idle cores

A second independent tester ran these once each at adda45ac, with the seed 7741, on eight cores a run. The first four judged time.

| Run | Accepted | Result |
|---|---|---|
| `run-faults`, one round of its seven | 12,227 | Passed, with nothing unexplained |
| `run-external`, one round of its twelve | 3,860 | Passed, with nothing unexplained |
| `run-unequal-cores` | 62,762 | Passed. All were on time |
| `run-false-boundaries` | 624 | Passed. All were on time |
| `together.py` and `overlap.py --jobs 0.5`, on both kinds of storage; `migration.py` | | Passed |
| `together.py --retention 0` | | **Failed before it judged its record.** Beside faults of the stores, `tenant add` printed no token, and the script crashed on that. It was not repeated |

In a scene that was not kept, three `tenant erase --gateway` ran at once, with work open, while the gateways were killed. On both kinds of storage the audit then counted all 502 outcomes as erased, and verified every other result.
The scene exited 1, since it had counted refused requests among those that the audit should verify. Plantard's reduction agreed with the scalar arithmetic in 200,000 rounds of edge values and worst roundings.

That tester also read the tests that had changed since 0570f8ac.

| Test | As strict? |
|---|---|
| The scenes, and the checker's wait for its switch | Yes |
| The judge of lost jobs, and `expiry.py` | Each excuses one more documented answer, and no other |
| Planted bugs | Seven are now easier to catch, and `four-versions` no longer tries `--light` |
| The importer's long check in floats | No. A value that moves under the nudge is excused, however far ours is from all the nudged ones. `make test` is as before |
| The odd forests' floor | Nearly: the same share, of the whole run. Each comparison is as before |
| `check-trained`'s perplexity | Its limits are stricter, but it is another export. The old one is 0.25% off, where the aim is 0.2%, and is no longer tested |
| `storetest`'s cached values | Stricter |
| `TestTheKeyOfAStandardBatchIsNotKeptWhole` | Yes, for the new rule |
| `prepare`'s three tests of ties | Narrower than 0.1.0's, by what float32's rounding decides. The reference says so |

## The long checks, before the release of 0.2.1

Each was run once, and judged time. None found a false answer. They had three to five cores where they ask for eight, and the first two shared theirs.

| Commit | Run | Minutes | Result |
|---|---|---|---|
| 4ba9761c | `run-faults`, five rounds of its seven | 72 | Passed: 296 faults, 63,592 accepted, nothing unexplained |
| 4ba9761c | `run-faults-apart` | 66 | **Failed** promise 5: no fault explained 6,648 answers of 503, all within 14 s |
| 4ba9761c | `check-external`, four rounds of its twelve | 28 | Passed |
| 4ba9761c | `check-cold`, `run-forty-models`, `run-floods`, `run-burst`, `run-unequal-memory` | 23 | Passed |
| 357d33dd | `run-faults`, three rounds, with the seed 2 | 34 | Passed: 178 faults, 30,020 accepted, nothing unexplained |
| 357d33dd | `check-external`, two rounds, and `check-cold`, with the seed 2 | 31 | Passed |

**The failure.** After a restore of 2,431 segments the stores took 31 s to start, where the judge allows 20. The other run was copying five stores' archives on the same five cores, beside some unit tests.
Ten minutes later the same run started from a restore of 2,927 segments in 6 s. So we blame the cores, but there was no time to run it again, and it does not count as a pass.

`check-worlds` was not run whole. Its first 25 seeds pass, and the four worlds that are known to fail are [marked](bugs/K9-worlds-were-late-or-refused-a-light-load.md).

## After quicker elections, and the upgrade with one stop

An independent tester ran these on a busy machine, with four to eight cores a run. **None found a false answer.** Two promises of time were broken, and both are mended.
The first five ran at e7e6fcd9, the others with e426fdd2 too, and the last with 6515d23d. "Regions" is a third recorder, which is not kept here: every node has its own host, and zones are 70 ms apart.

| Run | Seed | Faults | Calls | Accepted | Verdict |
|---|---|---|---|---|---|
| `recovery.py go-on` | 30311 | 4 go-ons | 13,587 | 1,880 | Held |
| `recovery.py outlive`, which is new | 30312 | 4 restores | 10,289 | 1,049 | Held. 731 undone IDs were spent on other claims |
| `migration.py` | 30313 | Kills, and 3 disks | 152 | 18 | Held |
| Regions, three faults at a time | 30314 | 34 | 13,926 | 5,045 | **Work stopped twice** |
| Regions, a store cut off | | 6 | | | **Three pacts were late** |
| `overlap.py --jobs 0.5`, with a target of 1 s | 30315 | 83 | 52,797 | 2,554, and 71 jobs | Held |
| `recorder.py` | 30316 | 49 | 70,732 | 12,179 | Held |
| `recorder.py --external --power` | 30317 | 57 | 81,810 answered | 13,255 | Held |
| `together.py` | 30318 | 51 | 51,795 | 1,468, and 50 jobs | Held |
| Regions, one fault at a time | 30319 | 7 | 12,202 | 7,583 | Held, and time was judged |
| `recovery.py restore` | 30320 | 3 restores | 16,612 | 1,566 | Held |
| `recorder.py --stores 5 --clocks --power`, with a target of 1 s | 30321 | 62 | 74,781 | 13,248 | Held |
| `recovery.py full` | 30324 | Every disk, 3 times | 8,807 | 522 | Held |
| `edges.py pact`, which is new | | 6 | 3,279 | 889 | Held |
| `test/histories`, of 10 steps | 30330 to 30341 | | | | Held |
| Regions, three faults at a time, with sockets sampled | 30314 | 30 | 12,760 | 6,747 | **The second stop came again** |
| The same, mended | 30314 | 33 | 11,815 | 4,410 | Held |

**A store that woke was flooded with copies.** A follower was paused for 25 s. Ten seconds after it woke, another zone was cut off, and no result came for 17 to 19 s.
Our first guess was that a narrow link, just before, had left TCP slow. That link alone stopped nothing. The sockets showed the cause: the leader sent the follower 642 MB in 19 s.
A follower that wakes answers hundreds of old heartbeats, and Raft, while it probes, meets each answer with the same megabyte. The sender now drops such repeats within a tick.

| At 200 requests a second: a follower is paused for 18 s, and 2 s later the other is cut off | Sent between the stores | Longest time with no acceptance |
|---|---|---|
| Before | 426 and 493 MB | 9.3 s, and all of the 11 s that were watched |
| After | 16 and 12 MB | 0.3 and 0.2 s |

The first stop, of 36 s, is the known issue S4. One store was killed while another's link kept failing, and that other was stopped before the first had rejoined.

**The pact.** `LongSilence` has no part in safety. It only chooses when a store proposes a pact, which a clean stop may do at any time, and no rule compares it with a promise's term.
With 22 s, the second guarantor came after 29.5 s on one site, and after 29.1 to 30.6 s across regions. With 20 s it comes after 26.6 to 27.8 s there. The scene `pact` has no distance, so it does not show that difference.

**Seen and left.**

- A store that woke during an erasure logged once that "a segment lacks outcomes", though nothing was lost. By the code, it had fetched a redacted segment before it had the keyring that explains it, and forgets the gap when that keyring comes.
- `TestAGuarantorVouchesForNoPromiseThatHasLapsed` failed once on overloaded cores. It sends one request into an outage of 6 s, and takes no busy answer, which is right once the load holds both of the client's places in flight for 3 s. That is a reading: a delay of 0.5 s before the request did not bring it about.
- Promises 122, 124 and 125 were not tried as such, nor were 118 to 120 timed.

## After chains, convoys, protocol 9, filing and `store give-up`

An independent tester read the new code of the service, and ran these, two or three at a time on four crowded cores. So none judged time. **None found a wrong score or a second outcome. Two faults of `store give-up` were found and mended.**
Every recorder's model had a target of 1 s. "Regions" means round trips of 30, 50 and 70 ms. The first three rows ran at 4c2d8274, and the others at 2a4b76da unless they say otherwise.

| What is new | What it must keep | Tried by |
|---|---|---|
| Chains, the nearest store, following with no Sync, the lead that moves | One outcome for an ID, linearizable answers, one log | Every run; the last three only with regions |
| Convoys, and stalls found by progress | Every accepted request ends | Every run |
| Ends in the clear | No wrong result, and no honest prover blamed | `--liar`, and the recorder's lying prover |
| Thin seals | The same bytes at any gateway, after a restore, from the cold tier and beside erasures; audits pass | `together.py`, which now reads the seals too |
| Filed jobs | A name stays spent, and lists and usage count each job once | Every run with over 32 jobs |
| `store give-up` | Only what is lost answers 410, no ID comes free in silence, and audits name the loss | `losses.py`, which is new |
| The migration | Old bytes stay, IDs stay spent, open work is refused and then finished by 0.2.1 | `upgrade.py`, which is new |

| Run | Seed | Faults | Calls | Accepted | Verdict |
|---|---|---|---|---|---|
| `overlap.py --jobs 0.7` | 40101 | 144 | 43,220 | 2,853, and 114 jobs | Held |
| `together.py` | 40102 | 102 | 39,860 | 2,363, and 89 jobs | **Failed** 5 and 99: see below |
| `test/histories`, of 10 steps | 40110 to 40115 | | | | Held |
| `together.py` again, to test that explanation | 40102 | 43 | 37,743 | 1,691, and 60 jobs | Held |
| `together.py --external --jobs 1` | 40120 | 31 | 46,603 | 764, and 133 jobs | Held |
| `overlap.py --jobs 0.5 --liar`, regions | 40105 | 47 | 20,867 | 1,481, and 62 jobs | Held. Only the liar was blamed |
| `recorder.py --external --power` | 40108 | 46 | 49,837 | 4,481, and 2,040 by our clients | Held |
| `recorder.py --stores 5 --power --clocks`, regions | 40109 | 45 | 35,419 | 6,122, and 2,580 by our clients | Held |
| `upgrade.py --external` | 40104 | 49 | 16,139 | 886, and 87 jobs | Held |
| `upgrade.py`, regions | 40107 | 71 | 17,557 | 1,032, and 100 jobs | Held |
| `losses.py` | 40103 | 19 | 5,560 | 731, and 30 jobs | Held |
| `losses.py --external` | 40106 | 18 | 16,023 | 581, and 20 jobs | Held |
| The checker: 13 faults, a cold tier, a job a second | 40130 | 13 | 9,493 | 629 | Held |
| `test/histories`, at 304068eb | 40116 to 40121 | | | | **40121 failed**: see below. It passes with the flush that mends it |
| `overlap.py --jobs 0.5 --liar`, regions, at b6b007c4 | 40140 | 74 | 29,609 | 1,426, and 40 jobs | Held |
| `together.py --jobs 1`, at b6b007c4 | 40141 | 45 | 28,220 | 796, and 149 jobs | Held |

The counts of faults include the notes of commands. Six more runs ended in mistakes of the new scripts, and were made again with their seeds. One of those passed though it had deleted nothing, so `losses.py` now demands that the audit names each loss.

**The failure.** 37 requests were seen pending, and then not found, under a retention of 60 s. Usage counted one outcome more than the clients knew of.
The recorder had a tenth of a core, and waited 251 s for one in all. For two minutes most of its calls timed out. Each of the 37 matches a result of its own in the log, so they expired unread, which the judge does not excuse.
97 submissions went unanswered for about a retention, and any could have been scored twice, once before it expired and once after. With the recorder's thread at a higher priority the same seed held. That supports the explanation, and does not make the first run a pass.

**`store give-up` took a sound segment for lost.** This was found by reading. A segment that has just been committed is still staged on every store, where the search did not look, and has no copy of its header yet.
So under load the command could say that the newest segment "has lost its header too", and advise giving up all from there on. It deleted nothing itself. `TestASearchUnderLoadTakesNoNewSegmentForLost` failed two runs of three on one store, and one of three on three stores.
A store now leaves out a number that it has staged, unless it knows that segment's header. The price: if a segment and its header are truly lost while a rival is staged, only `status` says so.

**It also freed jobs' names, and said that the IDs stay spent.** History 40121 killed every store, and deleted a job's lines together with the segment that had filed the job. The job then answered 404.
An index was flushed only every 256 segments, so none had the filing. The state keeps the latest lone IDs, but no filed name, and the command took the state's empty list for all that the segment had.
An index is now flushed at each filing. We did not measure what that costs a rebuild. If no index has a segment that may be a filing, the command and the notice say that IDs become free (`TestAJobsNameIsNotFreedInSilence`).
A header does not say whether its segment files, so they also say that of a lost notice.

**Changed tests.**

| Change | Verdict |
|---|---|
| Every drill's own request was sent again after busy (16a59bbd) | **Looser, and narrowed.** Only one drill has other calls in flight. It sends into an outage of 6 s, and a call that waits 3 s behind others is rightly told busy. Nothing shows a busy answer after an outage |
| A job of 6,000 lines in a test of expiry, in place of 9,000 (f6994a23) | **Looser, and put back.** It passes with 9,000 |
| A small model runs in one slice, and only `recorder.py` asked for more | **Looser.** `overlap.py` has boundaries again. The other scenes of small models have none |
| The upgrade under load drains before its stop | Looser, as the new protocol demands. `upgrade.py` tries the stop with work open |
| 0.2.0's go-on may stop at a filed segment, before the fence | Looser for 0.2.0. 0.2.1 must now meet the fence there |
| The tests of S10, SA13 and GX2 now give the loss up first | They ask for less than they did: those bugs are closed by an operator's command |
| The wirings of kinds 1 to 16 are no longer recorded again | Looser. Frozen receipts pin their keys |
| The five models of text left `trained.py` | Moved: `notes.py` has them, in norm-scaled rows. Not run here |
| A width of 900 in a test of padding, in place of 968; 20 texts in a test of norm-scaled rows, in place of 40 | Other workloads, with the same demands. Not tried with the old ones |
| New commitments, `verify.py`'s length, the keys' audit, 410 in the histories | As strict |

**Not checked:** any promise of time; requests that vary in length, under faults; a loss beside retention or a cold tier, or one that frees IDs, under load; a lost piece under load.

## After six stores, the locked backup and PostgreSQL's looks

An independent tester read the three, used the locked backup from its guide, and ran these on two or three crowded cores. So none judged time.
**None found a lost result, a second outcome, or an erased tenant or a revoked token that came back. Six faults of the backup's commands were found and mended.** The new promises are 127 to 134.

| Run | Seed | Faults | Calls | Accepted | Verdict |
|---|---|---|---|---|---|
| `recorder.py --stores 6 --power --clocks` | 301 | 48 | 19,127 | 2,884, and 4,080 by our clients | Held |
| `zones.py --clocks`, which is new | 1 | 55 | 47,310 | 3,694, and 88 jobs | Held |
| `recorder.py --external --power --keys`, regions | 302 | 60 | 40,294 | 4,749, and 1,380 by our clients | Held |
| `recovery.py old-database`, regions | 303 | 2 losses | 6,647 | 1,048 | Held |
| `disasters.py`, which is new | 1 | | | | **Failed** 130: the follower exited |
| The same, after that was mended | 1 | 80, and 5 restores | 25,017 | 1,160 IDs and jobs | Held |
| `disasters.py --retention 70` | 2 | | | | A mistake of the script: it gave a store an earlier cluster's disk, which the store refused |
| The same, with a quarter less load, beside another run | 2 | 114, and 6 restores | 27,994 | 1,691 IDs and jobs, with 858 second uses | Held |
| `overlap.py --stores 4 --jobs 0.3`, regions | 304 | 111 | 33,761 | 1,283, and 49 jobs | Held |
| `overlap.py --stores 6 --jobs 0.3 --liar`, regions | 305 | 115 | 27,900 | 1,375, and 36 jobs | Held |
| `disasters.py --lock 30`, at last to one store | 3 | 3 restores | | 1,267 IDs and jobs | Held that far. It was then stopped, since the script waits for a redundancy that one store never has |
| After the last fixes, at 2444a3de: `zones.py --rounds 3 --clocks`, regions | 2 | 24 | 12,695 | 1,132, and 18 jobs | Held |
| At 2444a3de: `disasters.py --lock 30` | 4 | 67, and 4 restores | 20,102 | 980 IDs and jobs | Held |

| What went wrong | Found by | Now |
|---|---|---|
| `backup --follow` exited if the bucket answered 503 as it started | `disasters.py` | It waits. Wrong keys or a wrong name still end it |
| One object named like a manifest, which the bucket would not give, stopped every restore, even of an earlier time. Whoever has the keys can write such an object, and lock it | Reading, and then a proxy that answers 400 | `--as-of` reads nothing later. Without it the error names the time |
| A follower whose clock was ahead dated the backup by that. So `restore` named too short a lost period, and the alert came late | Reading, and then a proxy with another date | The earlier of its own and the bucket's clock counts |
| After `restore --for-hosts --keep-tokens`, a host that was restored without the flag kept the old tokens, and said that it took none | Reading, and then a test | A host refuses another backup or another choice of tokens |
| `backup --out https://…` wrote a folder named `https:` on the same machine, and exited 0 | Hand | A usage error |
| `fsck s3://…` reported damage | Hand | A usage error, which says how to check such a backup |

**Six stores.** The reading tried delayed acknowledgements beside a restart, two recoveries in one epoch, an intent that a join drops, two old disks beside the stores that a go-on left out, staged segments and leases. It found no loss.
With a zone silent, work was accepted 7 s after a store's start at the median, and 25 s at most (4.5 and 7.9 s in the last run, on less crowded cores). One such recovery took 14 s from its coordinator's start to its last store's. We suspect its searches, since each waits 2 s for the silent zone.

**Left as it is.** `restore` reads no pack, so it exits 0 for a backup whose packs were deleted after their locks had ended. `status` and `fsck` then name the loss, and `store give-up` records it.
A follower whose folder is from before a new authority said nothing for its first 25 s.

**Not checked:** a real S3, and so its own refusals; a pooler before PostgreSQL; a model in shards, or a go-on, under `disasters.py`; an erasure leaving the bucket, but for the package's own test.

## Before the release of 0.3.0

An independent tester, who wrote none of the code, listed the promises 135 to 143, read the new code, and made these runs on seven cores of a Zen 5, up to six at once. So a run had one to four cores, where it asks for eight.
**No run found a lost result, a wrong score or a second outcome.** One fault of the product was found and mended, and three of the scripts.

### The long checks

| Check | Commit | Result |
|---|---|---|
| `check-promises`, with seeds from 511 | 8c93d64a, and then e4884154 and d7b70541 | 80 of its 83 runs were made. 73 passed at once, and 7 failed, as below. The other three ran after the last fixes |
| `run-cold`, seed 513 | 8c93d64a | Passed, with 62 faults and 8,306 accepted requests. Nothing was unexplained |
| `run-external`, 2 rounds of its 12, seed 514 | e4884154 | Passed, with 34 faults and 8,581 |
| `run-faults`, 1 round of its 7 and the calm, seed 512 | d7b70541 | Passed, with 60 faults and 13,439 |
| `run-faults` with 2 rounds, and `run-six-stores` | 8c93d64a | **Both failed** promises 5 and 6, after 21 and 17 faults. They were starved: Linux shares a core by sessions, and each node of the other runs had a session to itself |
| `run-six-stores` again, seed 511 | 8c93d64a | **Failed** promise 5, after all 66 faults and 16,696 accepted requests. See below |

**Not run:** `run-faults-apart`, the other rounds of `run-faults` and `run-external`, `run-slow-storage`, `run-abandoned-switch-external`, and `check-drills`.

### The failures

A run was made again only to test an explanation, with the same seed, limits and load. That does not make the first run a pass.

| Run | What it reported | Cause | Made again |
|---|---|---|---|
| `run-six-stores` | 24 calls had no answer, from 0.4 s after the 20 s that a recovery may take | That recovery took 14 s, while unit tests shared the run's three cores | Passed alone, after the last fixes |
| `recorder.py --stores 6 --power` | Three clients gave up | The starved script itself kept every store off for 47 s, and then for a minute | After the last fixes, with another seed |
| `together.py --stores 6` | 14 requests had no outcome | The script was held up for 20 s at a time. The request that we traced had no answered call for 129 s, under a retention of 60 | Held, with the script at a higher priority |
| `zones.py` | `status` did not settle in 90 s | Four runs had all their stores on the same two cores | Held alone, with 55 faults |
| `overlap.py --stores 6` | Six calls had no answer for 150 s | The same crowd. Each recovery was so slow that the next fault ended it | Held alone |
| `overlap.py --liar`, regions | Eight such calls, and a store did not exit 0 | The same crowd. The store's SIGTERM came 0.4 s after its start, before its first line | **Failed otherwise** alone: the liar was never blamed |
| The same, alone | The liar was never blamed | **The script.** The liar's region never had the scheduler, and a light load stays in that region. We infer that, since tasks are not logged. The script now gives the liar work | Held, once mended. A liar that we kept from all work was then blamed |
| `open-jobs.py zones external` | `keys replace` exited 3 | **The script** did not wait for a restarted gateway to listen | Held, once mended |
| `disasters.py --retention 70` | An expired result was back, with other bytes | **The script.** Two clients revisited one ID. The first spent it anew, and the second took the new result for the old | Held, once mended |

Another reader found each of the three changes to the scripts as strict.

### Two features together

| Tried on real processes | Result |
|---|---|
| The relay through new certificates, a new authority, a new log key and its retirement, a canary, a restore with claims open, and an erasure | No dead letter, and no claim lost or repeated (`TestThroughAnOperatorsChanges`). In one run by hand, a relay that was waiting for held claims took about two minutes to exit after its token was revoked |
| Reasons on PostgreSQL, and notes of several lengths, in finished and open jobs, through a restore from the bucket to stores that could copy nothing back | The same results, byte for byte (`TestReasonsNotesAndDatesOutlastARestoreFromTheBucket`) |
| Dated receipts, in that test | Old dates stay, and a kept checkpoint dates what is fetched later. **But evidence from before and after the restore could not be audited together** |

**The fault.** A cluster that is restored on clean machines continues the log under a new name. The verifiers refused a list of keys with two names, though their own error advised that list.
So a regulator could not give an outside audit its last checkpoint, and a folder with receipts of both periods failed with either key. A retired key may now have another name. Each key still signs only its own origin, and only the first key signs what the network sends now.
Two tests had demanded the refusal, and now demand that. The other cure, to keep the old name, would have `restore` replace a key that `init` has already handed out.

**Read, with no fault found:** the locked backup and the copying back, even clusters, the pipeline's blame, shards, and the relay. Of the last day's changes: the client's checkpoints side by side, calls that outlast an election, the best contender, unrecorded in-line batches, and the prover's memory gate.
The planner's last changes were only run, and not read.

### After the last fixes

These ran at 4905b02f, each on three cores of its own, but for some tests and a simulation that took what they could. **All passed.**

| Run | Seed | Size |
|---|---|---|
| `overlap.py --stores 6 --jobs 0.5 --liar`, regions, a target of 1 s | 911 | 116 faults, 2,301 accepted |
| The same on three stores, as mended | 511 | 87 faults, 2,611 accepted |
| `recorder.py --stores 6 --power` | 9116 | 40 faults, 13,470 accepted |
| `recorder.py --external --power --keys`, a target of 1 s | 9111 | 58 faults, 10,792 accepted |
| `recorder.py --stores 5 --clocks` | 9115 | 50 faults, 13,469 accepted |
| `recovery.py full` | 911 | 438 accepted |
| `recovery.py restore` | 911 | 1,429 accepted |
| `disasters.py --retention 70`, with five restores from the bucket | 512 | 117 faults, 1,497 IDs and jobs |
| `run-six-stores`, which judges time | 511 | 66 faults, 13,133 accepted. Faults explained all four late results |
| `run-notes-external`, `run-canaries-external` | 915 | |
| `scenes.py forty`, `scenes.py strangers`, `lost-provers.py` | | `strangers` did not show T70 this time, which does not close it |

**Not checked here:** any promise of time at full load; 137, 141 and 143, but for their own tests; the relay on PostgreSQL under faults; a real S3.
