# 0.3.0: what holds, and what falls short

This page goes through the release's nine aims. The accounts of [the first](0.3.0-stage-1.md), [the second](0.3.0-stage-2.md) and [the third](0.3.0-stage-3.md) stage have the baselines and the smaller shortfalls, which still stand unless this page says otherwise.
[docs/performance.md](../docs/performance.md) has every target beside its figure. "Zen 3" is 32 threads of one machine. "Full size" is [one run on 45 machines](at-full-size.md) of Zen 5, with 192 threads for provers, and clients in three regions. One task in 200 stalls throughout.

## Wrong answers and losses

**Holds.** No known bug loses data or gives a wrong answer. A prepared file's run equals its receipt in every bit, and the guards are gone. PostgreSQL has one strict rule.

**Falls short.** A row of products and `Gelu` in floats costs 1.21 to 1.24 times 0.2.1's, which is within the noise of its limit of 1.25. Of four small classifiers two are six times cheaper, and two only twice.

## One second

ONESECOND

## Regions

**Holds.** A call makes 4.1 round trips between regions, and sends about 20 KB. [All twenty drills](takeovers.md) met their limits in one run on five cores of Zen 5: 2.4 s for a prover, sealer or gateway, and 4.4 s for the scheduler with the stores' leader. A lost region or link gives 2.9 to 4.0 s at 300 a second.
At the full peak a lost region gave **6.5 s**, with 0.09% of the live calls refused. An hour of noise caused no election, on the code from before the last changes to elections. Six stores are the default for three zones.

**Falls short.**

- Two earlier runs at the peak gave 10.8 and 14.2 s, on older code and with smaller stores' machines. The last run can't tell how much of its gain is the code's.
- After that loss, service was not normal within 20 s: in-line p99 stayed at 1.5 to 2.6 s. On five threads of a Zen 3, nine of ten drills missed before the last changes.
- [PostgreSQL](postgres-between-regions.md) commits one segment in a transaction, and can't meet a second between regions.

**Next.** List the live requests first in a new term. Have a distant gateway hand its requests to one beside the database.

## Notes

**Holds.** Norm-scaled rows, one version for every length, and models in shards. [SmolLM2](rests-and-faint-pictures.md) goes from its name to a receipt with an error of 0.74%, at 17 to 31 core-seconds. A shape of 1.1B weights runs on provers of 4 GiB.

**Falls short.**

- **A token costs 14 core-ms for MiniLM, and 52 for BERT-base**, on Zen 5. The aims are 7 and 25. The profile is flat, and halving it needs a cheaper lookup, which is a new format.
- NOTESLIVE
- Every prover still fetches a whole model to its disk. The 7B shape ran in one process only. Qwen3 and DeBERTa are refused.
- **Jolt Atlas was not run.** Its licence makes any use a contract that binds the user's company, which is for the project's owner to accept.

**Next.** Pause only as many of a note's threads as an in-line task needs.

## Cost

COST

## Models as trained

**Holds.** One call takes a fitted model of each library to verified scores, with `bound=` and `reasons=`. Ten reasons cost 1.11 to 1.18 times the score.

**Falls short.** Features of dates and counts of words stay outside the proof, and the report can't list the steps before the model. Isotonic calibration over XGBoost needs `tolerance=`. A PyTorch module is compared within 10^-4, and not 10^-5. `bound=` and `max_length=` can't be used together.

## Evidence

**Holds.** The examiner's table, dated receipts with ML-DSA, the jar, and the relay. The program builds for Windows, and has not been run there. Poseidon2's margin rests on papers that were read at second hand.

## Everything lost

**Holds.** The upgrade with one stop, ended jobs in the log, one record of a loss, the locked backup, and a restore that serves first. The first result comes 16 to 20 s after a restore of 100 million, which puts 100 billion at 33 to 45 minutes.
A newcomer repeated the drill from the guide, and all 3,156 results passed an audit against an earlier checkpoint.

**Falls short.** **The admin's log gave way**, so AC18 is open, and its cure now needs a new format. Real S3, and the backup's lag under a real peak, have not been run. [HS4](bugs/HS4-a-lost-database-forgets-its-drafts.md) is new: after PostgreSQL has lost commits, some ciphertext may outlast an erasure, though its keys don't.

## The release's checks

CHECKS
