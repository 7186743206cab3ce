# Bugs

Independent reviews of version 0.1.0, at 09d26a3, found these bugs. Each page says how one showed, what caused it, how it was fixed, which test shows it and what the fix cost.
The pages in this folder are of the bugs that are still open, the [known issues](../../docs/known-issues.md), and of [those that are limits](../limits.md). The others are in [fixed](fixed).

An ID's letter names the review that found the bug.

| Letter | Review | Letter | Review |
|---|---|---|---|
| S | the built-in stores | C | the scheduler and the provers |
| X | PostgreSQL, S3 and keys | Z | the proofs |
| A | the importer and the clients | Y | a dishonest operator |
| G | the gateway | P | the promises, checked from outside |
| U | what the other reviews had not tried | K | what the project had admitted |
| W | long runs of mixed load | T, L, O | later testers of the core, the clients and the operator's tools |
| F | faults, before 0.2.0 | B | the rules of 0.2.0 |
| Q | the features of 0.2.0, used together | R | the long checks, before the release of 0.2.0 |

IDs of two letters are from the tests of 0.2.0, and of the fixes that followed it. Where they are not in this table, the page names the test.

| Letters | Test of | Letters | Test of |
|---|---|---|---|
| OP, TO, UO, HS | the operator's tools | MO, IM, RP | `prepare` and the importer |
| ST, SA, SS, VS, WS | the built-in stores | CL, TL, UL, VC, WC, YL, NL, DL, EL | the clients |
| EX, XS | PostgreSQL and S3 | ZK | the proofs and cards |
| AC, AS, VA, WA | access and audits | GW | the gateway |
| SC, SA, SS, WK | the scheduler | WB | the two pages |
| RC, TC, UC, VK | the promises, from outside | KB | the chart and the alerts |
| LD, LV | leads, upgrades and retention | KN | what the project had admitted |
| MS | other operators like those that were mended | DC, DL, DO | the core, the clients and the operator's tools, last |
| FA, FM, FS, GC, GM, GX | the last fixes | EA, EH, EL, EM, ER, ES | our own reading, and the histories |

IDs of three letters are from the tests of 0.3.0, and of [the fixes of 0.3.1](../0.3.1.md).

| Letters | Test of | Letters | Test of |
|---|---|---|---|
| STO | the built-in stores | MOD, TXT | `prepare`, of tables and of texts |
| EXT | PostgreSQL and S3 | PRF | the proofs and the importer |
| OPS, ADM | the operator's tools | CLI, CON | the clients and the relay |
| REC, COR | the promises, from outside | WEB, RPT | the pages and the reports |
| ACC | access and the API | LIM, BIG | the limits, on one machine and on 45 |
| KNO | what the project had admitted | DES | the design, by reading |
| LED | the others' leads | FX and a letter | a group of fixes |

## What the fixes of 0.2.1 cost

72850567 and 9d6bb76c ran in turn, three times each, on 32 cores of an AMD EPYC: `bench --model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s`.
No request was refused, late or wrong. The host was shared, and held up the last run most. PostgreSQL has not been timed.

| | Core-seconds a result | p99, in seconds |
|---|---|---|
| 72850567 | 0.0443, 0.0361, 0.0380 | 7.3, 5.2, 6.3 |
| 9d6bb76c | 0.0364, 0.0355, 0.0442 | 4.6, 4.5, 13.5 |

Two later comparisons used the same command. In the second, no request was refused, late or wrong. Of the first we kept only the costs.

| | Core-seconds a result | p99, in seconds |
|---|---|---|
| 72850567 | 0.0444, 0.0346, 0.0321 | |
| cadeb88e | 0.0353, 0.0328, 0.0340 | |
| 72850567 | 0.0391, 0.0336, 0.0329 | 10.1, 4.7, 4.7 |
| 5472c865 | 0.0324, 0.0328, 0.0346 | 4.3, 4.9, 4.5 |

The last was of ed8601fe, which has the release's Go code. None of a run's 23,819 requests was refused, late or wrong. The host was busy, and the dearest runs are those that it held up longest, so no difference shows above that noise.

| | Core-seconds a result | p99, in seconds | Seconds that the host held the cores up |
|---|---|---|---|
| 72850567 | 0.0444, 0.0354, 0.0404 | 8.8, 4.4, 8.0 | 13.0, 0.9, 2.9 |
| ed8601fe | 0.0464, 0.0449, 0.0318 | 6.0, 6.0, 4.1 | 6.1, 9.2, 0.4 |

The average hour ran in the same way: `bench --scene average-hour --provers 3 --duration 100s`. In each run, none of the 50,041 requests was refused, late or wrong.

| | Core-seconds a result | The large model's p99, in seconds |
|---|---|---|
| 72850567 | 0.0423, 0.0424, 0.0398 | 5.3, 3.8, 4.8 |
| e862c3b3 | 0.0414, 0.0440, 0.0419 | 4.5, 3.9, 4.8 |
| 72850567 | 0.0447, 0.0452, 0.0423 | 4.6, 3.7, 4.8 |
| ed8601fe | 0.0429, 0.0437, 0.0441 | 4.4, 4.4, 3.7 |

In that last comparison two figures were worse in every run. The p99 of the files' lines was 36.3 to 36.6 s, against 32.7 to 34.7. The stores took 0.00143 to 0.00146 core-seconds a result, against 0.00127 to 0.00134.

## The last checks of 0.2.1

- **Histories.** Of the 200 seeds from 42000, at ten steps each, 193 passed. They ran on eight commits from ab0c8006 to c077c939. None lost a result or freed an ID.
  Two failures were [EH2](fixed/EH2-a-draft-kept-a-retired-master-key.md), three were [EH3](fixed/EH3-another-keys-retirement-held-up-the-master-keys.md), and two were faults of the histories. All seven passed once those were mended.
- **The record.** An independent checker judged four runs of 134fd6ee, with 103 faults, on both kinds of storage and through an upgrade. It found no loss, second outcome or wrong score.
- **The first reports' scripts.** At ca98987b, 149 of 154 passed, two of them on a second run with the cores that they need. AC13 and MO16 failed. AC13 is open.
  Three no longer run: OP2's can't catch the update halfway, and EX8's and SC6's are refused some of their jobs.
- `check-race` and `check-damage` passed at 4ba9761c. [The other long checks](../promises-checked.md#the-long-checks-before-the-release-of-021) have their own table.

## Leads

Nobody has traced these.

- With `ANY 2 (*)`, an archiver and one listed standby, one standby may be enough for a commit. An idle process may write an old `Standby` over a newer one.
- A go-on from an empty database may stop at a body that a restore left empty. One from an old database once dropped a finished job's `cancelled`.
- If a notice is the oldest segment that is kept, `status` may not show a lost one just after it.
- After a power cut, a host with only a scheduler and the database may trust its own clock. Two halted schedulers of three may keep trading the office.
- A scheduler that reaches only a small prover, or a useless sealer, may keep its office.
- After `model retire`, a prover twice logged that the weights were lost, during an upgrade.
- `SVC(C=1000)` with a year among its columns marks 9% of requests. `AdaBoostClassifier`, and neighbours after `TruncatedSVD`, each marked over 1% on one set of data.
