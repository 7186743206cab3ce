# What became of 0.1.0's tests

A test that is wrong must be replaced with one as strict, and checked by someone who didn't write the change. The redesigns of 0.2.0 cut many tests with no such check.
This is that check, of 0e5af0d against 0570f8ac, by a model that wrote none of the changes.

0e5af0d has 1,680 tests: Go's, Python's, the txtar scripts, and the functions of `storetest`. Of those, 1,162 are unchanged but for comments and moved helpers, 328 changed under the same name, and 190 names were gone.
Each lost name was traced to the commit that removed it, and each of the 328 differences was read.

## The 190 lost names

52 are restored, 25 had a successor, and 113 went with a mechanism or a promise.

| Commit | Tests of | Restored | Succeeded | Gone | Verdict |
|---|---|---|---|---|---|
| 2429ac0d, 958698e2 | `prepare`'s marks | 45 | 4 | 14 | The changelog withdraws the marks, and the 14 were of those and of the quantizer's choices. But 45 said "right or marked", which floats must still be. They are now `HardRequestsTest` |
| ed04a9a8 | reads with no quorum; gossip; the file of tokens | 5 | | 29 | The lease replaces them. But a gateway must still forget what a restore undid, take a revocation while its disk hangs, and save when it stops. Three tests restore those five |
| 43d1f818 | failure at two deadlines; the handover | | | 25 | The changelog withdraws it. Outages, pauses and elections are tested against forty deadlines |
| 40a3bc84 | the move in place; guessing the local stores | | | 24 | The changelog withdraws both. Eleven subtests of `TestExternalStorage` went too |
| 4fc23331 | a gateway that schedules, seals and imports | | 4 | 16 | The roles are apart, so there is no lending of memory, no hint and no resigning over seals |
| b7dbc3a0, 0fc42b21, 12243322 | the root, the seal, the receipt's size, the S-boxes | | 7 | | Ported to stacks. By design, 110 KiB became 200 KiB beside the card, and not every S-box is committed |
| e8cae048 | marks in quantized files | | | 4 | The results are within the stated tolerance. One test was an expected failure, A21 |
| 989ee1f9 | columns | 1 | 2 | | **Weakened, and that hid a regression**: see below. Seven cases of `TestRequests` are restored too |
| 3e20d13f | K9's worlds | | 3 | | Stricter: all 21 seeds must now pass |
| 72c8f02c | admission's extra room | 1 | | | It was tested only for jobs |
| 86f1dc6f | fsck; the index's filter | | 1 | 1 | The filter is gone |
| f5eda4dd, 1c326319, 6e5d61fa | elections, snapshots, unknown fields | | 4 | | As strict. The elections now run in simulated time |

**The regression.** 0.1.0 refused the columns `X_1,X_0`, and `Owed_1` where the model takes `paid`. With `--columns-in-order`, which is the upgrade step, both were scored in the wrong order with no warning.
Tables and data frames refuse them again.

**What the restored tests of `prepare` found.** 37 pass with their old models and requests, and mark nothing but a division by zero. In five, some or all of the models are refused by name, for doubles or integers beyond 2^24.
Three needed narrower requests, because a library's last digits decide them: of 1,000 rows aimed at a jump or a tie, 3 differed from ONNX Runtime's, and none does from 3·10^-6 away. So did 1 row in 2,000, where two sigmoids are all but 1.
0.1.0 marked those rows, and floats don't.

## Tests that kept their names

Most of the 328 follow a new signature, or gained cases. These were loosened:

| Test | Change | Verdict |
|---|---|---|
| `storetest`, files and cached values | Six writes to replace a value | **Too loose**: a store that ignored every first replacement would pass. Now one write must do. There is another try, under a new key, only if the earlier write was slow enough to be sent twice |
| `prepare`'s random models | 30 seeds, not 60 | Restored |
| A jump of doubles | Lost its edges near e, and 3e-16 | The first are restored. `Exp(-3e-16) < 1` is false here, unmarked, and true in ONNX Runtime, which is within the stated part in 10^12 |
| `prepare`'s outliers, masks and bytes | Some run only in floats | The changelog withdraws that precision from quantized models |
| Cards, inclusions and resubmissions with no quorum | Two stores run, not one | The lease needs them |
| A proxy that limits bodies | 2 minutes, not 20 s | A test in simulated time allows 8 s |
| Failure at forty deadlines | 39 s, not 40; terms of two deadlines, not a quarter | The rig stamps a request from the saved counter, which lags. The planner's tests have the exact time, and terms of a ninth |
| `TestAWaitForOneRequest` | No log that shrinks | Stores that go back now stop, and a gateway starts afresh after a restore |
| The checker | Two planted bugs in the file of tokens are gone | No promise rests on that file. `no-lease` is planted instead |

## Programs for 0.1.0

Of the 183 flags of 34 commands, only `restore`'s `--database`, `--blobs` and `--trial` are gone. Python's exported names and parameters have only gained.
In Go, three methods of `Client` gained options, which breaks only an interface that lists them. The changelog now names those, and already had all that `receipt` lost.

## Not checked

- Of the tests that are gone, most were judged by name, commit and changelog, and only 25 were read.
- Shared helpers, rigs and constants were not compared, so a limit that was loosened in one would be missed. Nor were the simulator's worlds, the importer's Python oracles, the golden files, the checker's judge or the scenes of `test/promises`.
- A successor was read, and not run against a planted bug. The soundness of the uncommitted S-boxes was not reviewed.
- 0.1.0's guides were not run, and the commands' JSON and the metrics' names were not compared.
