# 0.3.0 after its third stage

The release is built in four stages. [The current account](0.3.0.md) replaces this one, which is as of the end of the third. The accounts of [the first](0.3.0-stage-1.md) and [the second](0.3.0-stage-2.md) have the baselines, and what has not changed since.
**The formats are now frozen**, by the receipts in `receipt/testdata/format-2`, the files in `test/golden`, and two recorded clusters with their backups in `test/upgrade`.

Unless a figure says otherwise, it is from 32 quiet threads of a Zen 3, with one task in 200 stalling. No quiet Zen 5 was at hand, and nothing ran on many machines in this stage.

## One second

These ran in turn, three times each, at 2444a3de. In-line runs lasted 18 s, and the 60M model's 25 s. Every request verified, and none was refused.

| Load | p99, s | Beside it |
|---|---|---|
| In line, 300 a second | **0.94, 0.95, 0.96** | 3ea7f577 at its default target: 3.79, 3.79, 3.72 |
| From three regions, on six stores | **1.06, 1.01, 0.96** | On three stores: 0.93, 1.00, 0.97. All the stores shared one disk |
| The 60M model at 400 a second, default target | **8.3, 9.1, 8.2** | 3ea7f577: 8.3, 5.9, 7.9. Both were under 5.2 s for the first 10 s, and then fell behind |

Three more pairs, at 25a6a86f, gave the costs. In line, a result took 24.7, 25.0 and 20.0 core-ms, which is **1.20, 1.46 and 1.12 times** 3ea7f577's default, and about 2 KB. The 60M model's took **0.66, 0.73 and 0.71** of 3ea7f577's, against an aim of 0.7.
Its p99 was then 9.1, 12.3 and 7.9 s, against 9.7, 10.3 and 5.7. The host held the processors back in the first two pairs.

[Lateness has a bounded price](price-of-time.md), so slow steps no longer multiply convoys. At 2,400 a second p99 is 0.94 to 0.95 s in three runs, against 1.00 to 1.05 before. The 1.51 s of the second stage was probably its host's.

**Falls short**, in single runs:

- The 60M model with a target of 2 s has 2.19 s, and 3.2 to 5.5 s beside files and bulk work on a noisy host. In-line calls then have 1.09 to 1.36 s.
- Beside a rollout on a noisy host, 1.10 s. At 2,400 a second on a noisy host, 1.53 s.
- After a whole cold start the 60M model has 6.6 s, and 11 requests were refused.
- The table's last row is no better than 3ea7f577, and may be worse. It was not traced.
- The cures for slow answers and false stragglers between regions have not run on real machines.

Next: [finer cuts while threads are idle, and a shorter join](small-batches.md).

## Regions

Clusters may have [four or six stores](../docs/design/recovery.md), and six is the default for three zones. Beside a silent region, work resumes 3.4 to 7.9 s after a store's restart, and once took 25 s on crowded cores. S4 and KN38 are now limits of three or five stores.
Two readers, both checkers and the histories found no loss. The exhaustive searches of six stores are coarse, with whole recoveries and no joins, and the widest search for one planted bug did not finish.

- **Six stores have not been shown to be as quick as three.** They double the bytes between regions. `bench` still takes three by default.
- With one zone away, a power cut of a whole second zone makes six wait, where three with a pact go on.
- **A lost scheduler still misses 5 s at times**: 3.3 to 5.9 s on four crowded cores. Small convoys then overtake the backlog.
- [PostgreSQL](postgres-between-regions.md) takes half the round trips, and the scheduler beside its primary is elected. Between regions the storage's part alone still has a p99 of 1 s, against 1.8 to 3.6. It commits one segment in a transaction.
- The hour of noise, and `check-stalls` on the new code, have not been run.

## Notes

[Tokens are cheaper](cheaper-tokens.md): a mixed job takes 20 to 28 core-ms a token, against 34 to 38 before, and an aim of 7 on a Zen 5. Live notes had a p99 of 12.6 s in one run of 30 s, against 43 before and an aim of 10. In-line calls beside them had 1.04 s. They are padded 1.64 times, against 1.5.
`prepare` now converts a model at every length, which closes the gap in its ladder. RoBERTa's error is 0.64%, but the 1.47% was never reproduced.

[Models are in shards](shards.md). A shape of 1.1B weights publishes with default heaps, runs on provers of 4 GiB in 18 to 22 s, and outlasts a kill.

- **`prepare` refuses SmolLM2 at 1.20% with some samples**, unless it is given `tolerance=0.02`. Its lone request costs 30 to 40 core-seconds on crowded cores, against 30. Eight default provers took 20 GB for its trial.
- Every prover still fetches the whole model to its disk. `prepare` holds the whole model, and took 26 GiB for 1.1B weights. The 7B shape ran in one process only. SH1 is new.
- DINOv2 is now kept in floats, unlike the guide's table. That was not traced.
- Qwen3 and DeBERTa are refused. BERT-base's cost on a cluster, and Jolt Atlas, have not been run.

## Cost

| | Measured | Aim |
|---|---|---|
| The simulator, at 1 s with regions | 63,000 a second, with a p99 of 1.2 s | 50,000 |
| A further row of the 60M model, over 0.2.1's | **0.93**, or 0.87 [if it runs once](pipeline.md) | 0.7 |
| The same with AVX2 | **0.90 to 0.92**, or 0.86 to 0.89 | 0.85 |
| A row with `Gelu` in floats | 1.21 to 1.24, which is within the noise of its limit | 1.25 |
| The scene `day`, once, before the last changes | **0.074** paid, with waits missed and 2.5% refused | 0.06 |
| The scene `backlog`, likewise | **0.025** paid | 0.006 |
| In line through two reclaims | 1.07 and 0.99 s, against 1.00 | Unmoved |

The ceilings on bulk work are lifted, and the small profile requests 2 cores. Small in-line batches, and others with no keeper, still run the model twice. One new prover took 85 s to be useful, and that was not traced. Gateways don't autoscale.
`submit --job` now starts to send after 30 s of checking, so a later bad line leaves earlier jobs accepted.

## Models as trained

[`reasons=`](reasons.md) is in, for trees and linear models. Ten reasons cost 1.11 to 1.18 times the score in jobs. A PyTorch module takes a frame. A request may have a million floats (MO16), though a body of 8 MiB holds only 400,000 with all their digits.

- Dates and counts of words stay outside the proof, and the report can't list the steps before the model.
- Isotonic calibration over XGBoost needs `tolerance=`, and a module is compared within 10^-4.
- XGBoost's unseen categories may differ from its `predict`, and are marked. Reasons have not run on PostgreSQL or in the histories.

## Evidence

[The jar](jvm.md) takes 0.6 ms for a known seal, and the same module runs in Wasmtime. The program builds for Windows, and has not been run there.
[The relay](relay.md) kept up with 1,000 claims a second from a real Kafka, and outlasts kills. A claim that is resent after its version was unpinned stops it, and records in Confluent's framing are dead letters.

## Everything lost

[The locked backup](locked-backup.md) and a restore that serves first are in. The first result comes in 8 s at 10 million results and 16 to 20 s at 100 million, which puts 100 billion at 33 to 45 minutes.

- **The admin's log gave way, so AC18 stays open.** It now needs a new format.
- A restore into PostgreSQL copies everything first. A new cluster's first backup takes days at ten years' size. `fsck` can't read a bucket's backup, and `restore` reads no pack, so only a later `fsck` finds one missing.
- Real S3, and the backup's lag under a real peak, have not been run.

## Checks and documents

| Independent check | Found |
|---|---|
| Second readings of even clusters, PostgreSQL's looks, and curves with several values | No loss or false proof. One hardening of the standbys' sighting. The pipeline's blame was read only after it was merged |
| [Ten recorded runs under faults, with 15 restores](promises-checked.md) | No lost result or second outcome. Six faults in the backup's commands, all fixed |
| [As a new user](as-a-new-user.md) | Six faults, all fixed. `model exact` could overwrite its source's weights, and two relays could share a group |

**`make check` has still not run whole**, and would take many hours. These parts passed, on code from the stage's first half: `check-damage`, `check-frames`, `check-drills`, `check-external` with 2 of its 12 rounds, and about 11 runs of `check-promises`.
**`check-worlds` fails**: 13 of its 2,000 simulated clusters, and the autoscaler's scene of a lost zone beside bulk work. Of those 14, only two fail at befe67e4, whose whole set was not run. Mend this first in the next stage.
Eleven refuse some light work: 31091, 31126, 31136, 31166, 31224, 31250, 31349, 31654, 31767, 31783 and 31995, of `TestWorldsWithClasses`. Two of `TestWorlds` are late by minutes: 31481 from b4d1ce31 on, and 31966 from 39de3dbe on. No cause was traced, and none is marked.

`check-trained` ran in parts. The race tests, the mutations, the 200 histories and Kubernetes have not been run on the new code.

- **`TestACheapVersionIsServedBesideItsOwnTenantsFlood` passes only by its seed.** Of 24 seeds, 15 are over its 6 s, at up to 9.2. That was so before this stage. It is listed under IL2.
- Looser tests: the ratio in `classes_test` (with a bound that is stricter), one reversed case of `TestWhoClosesTogether`, XGBoost's unseen categories, and the histories' trace of weights that are retired on an earlier release's built-in stores. A new test of live notes allows 12.5 s.
- Tests whose setup changed, each with a second reader: the liar's conviction, a batch's expiry, too few provers, C10, KN36, and the day's first reclaim.
- `make test` takes 13.5 minutes on quiet cores, and 24 on crowded ones. The manual has 41,400 words, against 40,000.
