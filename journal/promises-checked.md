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
