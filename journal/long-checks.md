# The long checks before 0.3.0

## The problem

`make check` had never run whole on this release, and it takes many hours on a quiet machine. This page has the parts that ran in two and a half hours on six cores of a Zen 5, and on twelve for the last twenty minutes.
Several parts always shared those cores, and the rest of the machine was full. So the times mean little. **`make check` has still not run whole.** [The release's page](0.3.0.md) has the other parts.

## What ran

| Part | Commit | How much | Result |
|---|---|---|---|
| `check-histories`, from seed 7001 | 8c93d64a, and then 4905b02f | 136 of 200 seeds, at ten steps each. The other 64 did not run to their end | 134 pass. One found HS4, and one a fault of the model |
| The reproductions of 0.2.0's bugs | 8c93d64a | All 154 | 148 pass, and none shows a regression. See below |
| `check-kubernetes` | ac4b2134 with the new steps; the upgrade at about 2f2ecf46 | Whole | Passes, after three repairs of the upgrade's test |
| `check-autoscale` | 8c93d64a, and then 2f2ecf46 | Whole, twice | Failed once by a fault of the test. Passes with that repaired |
| `check-race` | e4884154, and then 4905b02f | All four packages, in pieces | No race was reported. Three tests failed once, and pass since. See below |
| `check-floods` | 4905b02f | All of `test/overload`. Of `test/floods`, the first 11 of its 25 floods, and none of its three scripts | Those pass |
| `check-damage`, `check-frames` | 8c93d64a | Whole | Pass |
| `check-importer` | 8c93d64a | 12,000 of 200,000 files, 5,000 of 50,000 trees, and 300 of 3,000 random models. No fuzzing | Those pass. The whole first part was stopped after 38 minutes, with no verdict |
| `make mutate` | 2f2ecf46, and then 4905b02f | 112 checks: those of `whir`, `seal`, `machine` and `logup`, and of eight files of `receipt` | 12 had no test. See below |
| `check-floats` | 8c93d64a | Stopped in the first of its eight functions, after 18 core-minutes | No verdict |
| `make fuzz` | 4905b02f | Whole | Passes |
| `make thorough` | | Not run | |

## The histories

None lost a result, or gave an ID two outcomes.

- Seed 7088 found [HS4](bugs/fixed/HS4-a-lost-database-forgets-its-drafts.md), which is open: after a lost database, some ciphertext stays in the bucket without its keys.
- Seed 7172 was a fault of the model. A job was given up, the cluster went on from a database that lacked the job, and then from one that had its record. The job rightly got 410 again, but the model had forgotten it. The model now takes such jobs from the snapshot, and the seed passes.

## The reproductions

| Script | Why it does not pass |
|---|---|
| AC13 | The bug is open |
| MO16 | Its picture is now taken. Its 250,000 outputs are over the documented limit of 209,715 |
| OP2, EX8 | Their scenes no longer arise, as in 0.2.1 |
| EX7 | `init` now refuses the setting that the scene begins with. A copy that makes the setting after `init` passes: none of 1,946 requests was accepted |
| GW1 | The job was too slow for the script's ten minutes, on crowded cores. The gateway stayed at 1,014 MiB of its 2,048 from line 20,000 to line 56,832, of 72,000 |

SC6 passes, but its 18,000 small jobs took eight minutes to be accepted, with the one store at about 17 core-ms a job. That was not traced. 0.2.1 refuses some of those jobs, so there is no comparison.

## Kubernetes

The check now also follows the guide's steps for a revoked node, for another sealer, and for autoscaling sealers. Those passed at once. It takes five minutes more, which is how long Kubernetes waits before it stops an idle sealer.

| While | Offered | Verified | Late | p99, at a target of 5 s |
|---|---|---|---|---|
| Every pod was replaced | 2,387 | 2,387 | 0 | 4.0 s |
| The authority and the public certificate were replaced | 796 | 796 | 0 | 3.9 s |
| A sealer was revoked and replaced | 607 | 607 | 0 | 3.9 s |
| The autoscaler went from one prover to three, at 1,000 a second | 90,028 | 37,564 | 0 | 13.0 s |

In the last row no gateway answered busy. The client held the other requests back, since the gateway was a second behind with its earlier ones. So that row shows that the provers follow the metric, and not that they carry the load.

The upgrade from 0.2.0's chart had not run in this release, and its test had three faults. It built 0.2.0 with the new Go, it read the commands from the old guide, and its audit did not name the migrated version's commitment. The guide's own commands needed no change.

## Tests that failed

Two tests were wrong. Each change had a second reader, as had those to the histories' model and the upgrade's audit.

- **Missing provers.** The test read a metric at the instant at which the status changed, and the scheduler sets that metric once a second. It now waits two seconds first.
- **The pipeline, under the race detector.** A batch took 13 to 25 s there, the test gave it 10 s, and the planner pipelines no batch that is late. A round that is late now gives the next three times as long. The assertions are the same.

`TestTrialAdmitProve` failed under the detector while `check-autoscale` and ten histories shared its cores: the store answered busy to some of 700 requests that were sent at once, and the test does not send again. It passed alone on five cores, and is unchanged.

`TestAGuaranteeOutlastsAPauseOfAStoreThatKeepsItsPromise` failed five times, each time because the shell that had started it exited while stores were paused. A paused process was then resumed under `nohup`, and killed otherwise, which we reproduced with `sleep`. It passed three times of three from a shell that stayed, and is unchanged.

## Checks that had no test

Two were in a card's lengths, nine in witnesses' dates, and one only chose a message. None was in the proof system. Eleven now have tests. The twelfth is implied by the condition after it, and is listed as redundant. All 54 checks of those three files were then tried again, and a test fails for each.

`make mutate` does not read `receipt/length.go` or `receipt/reasons.go`. The checks of `internal/proof`, `circuit` and the Python verifier were not tried.
