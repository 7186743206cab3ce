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
