# Trying the new features and the release as a new user

Three new features were tried on models and data that their own tests lack.

## Rules that depend on the length were lost

We tried 54 tiny random transformers with `max_length=70`, on samples of 4 to 29 tokens: 17 architectures, and heads of our own. 15 are now refused.
Each of the others got 88 requests, of 11 lengths and with holes, padding on either side, repeated tokens and special ones. No unmarked result differed from ONNX Runtime's in any bit. Two models got wrong scores with no mark:

| Model | Error over spread | Cause |
|---|---|---|
| `h[:, 0] if n > 32 else h.mean(1)` | 50% to 140%, from 33 tokens on | The exporter follows the first sample's branch, and nothing compared its file with the module |
| A term that is 1 for 35 < n < 65 | 250% at 64 tokens | `prepare` traces at `max_length` and freezes what is computed from the length. Only the samples' lengths were tried. A claim's lines in floats had the same fault |

| Option | Verdict |
|---|---|
| Follow the length symbolically | It would be exact, but every rule works on fixed shapes. Not built |
| Try every length | 131,000 tokens at 512, against 1,700 for the ladder |
| **A ladder of lengths, each about 1.4 times the last, and each judged alone** | Built. For a module, the bounds that the exporter reports are tried too, so a branch is found however narrow its band |

A file that computed with its length only between two rungs still escaped. [A sweep of every length](lengths.md#preparing) now refuses it.

A reranker from Hugging Face, on pairs of 1 to 512 tokens, was within 0.008 of its logits and equal to ONNX Runtime. On a cluster, jobs of 17 mixed lengths of a tiny BERT gave the file's own bits from a frame, Parquet, CSV and JSON lines.
T5's masks, an `exp` at the end and a zero embedding for padding were refused or marked needlessly, and now work. ModernBERT's window with a mask is still refused.

## Dates

With two witnesses, dates held for jobs' lines and failures, and after erasure, expiry and a new log key. These did not:

| Fault | Cure |
|---|---|
| A folder kept only its first date. If a witness was down then, `date` never got that witness's, and `--checkpoint` never got an earlier one | A folder keeps each checkpoint that adds a witness or an earlier time. `extract --witness` picks one |
| `date F --out F` replaced an earlier date, which can't be had again | Refused, in `extract` too |
| A folder's dates could be checked only one receipt at a time | `audit FOLDER --log-key --witness` |
| A date that was cut short was passed over in silence | It is reported as damage |
| An inclusion file or checkpoint with CRLF, or a blank line at its end, was rejected | The ends of lines are mended before the signatures are checked |
| A dated file under a retired key was told to be fetched again, which gives a later date | The warning refers to the witness's date |

`date` has no witness's key, so it keeps whatever cosignatures a gateway sends. `audit --witness` shows whether they are real.

## Fitted models

Of 56 models of the four libraries, 48 were prepared. Each got 1,500 new rows with their columns reversed, and then gaps, unseen categories, and numbers from 1e-40 to 1e300 in each column. No unmarked score was over 1e-5 from `predict`, but for one kind:
the empty string, `None` and NaN are one missing value to a request, and scikit-learn's encoders and XGBoost may tell them apart. Scores then differed by 0.1 to 0.7.
The empty string is now an unseen category. The text `nan` stands for a gap in its place, so that text still differed with no mark, until a gap got a string of its own, `sliceproof:missing`. `None` where training had NaN was scored as that gap, where scikit-learn's encoders see an unseen category, until it [got one too](fitted-models.md#wrong-guesses).

Six of the eight refusals were for missing 1e-5: least squares on a column of years and on one of timestamps, naive Bayes, polynomial features before a forest, a logarithm before XGBoost, and isotonic calibration. The others were splines, and a stack that tells doubles apart. That was at b6023d87.
Least squares now passes, since far columns are centred. The logarithm's refusal came from a misreading, which is mended: the logarithm of 0 was taken for a gap, and not for minus infinity. Only the rows that `prepare` makes at the splits had caught it.

## Long files, the relay, the jar and large inputs

| Fault | Cure |
|---|---|
| A table with no IDs whose first row is the total is refused only at its end. With `--read-first` its first jobs had gone by then, with the total as claim 0, and removing that row changes every job | No row is sent until each column has had a value as large as the first row's. A file that is sorted downward therefore waits for its end, as before |
| A Parquet column of strings that began with `1.250` was refused at its end, though `0.5` had since shown the mark | Texts and Parquet share one rule |
| Python's `submit` could leave a part of a bad job accepted, and had no switch for that | It checks all first |
| Two models on one topic shared the relay's default group, and then its derived IDs | [The group is named, and the ID has the model's name](relay.md) |
| `model exact` wrote over its source's weights if `--out` named their file. Over 2 GiB, it and `prepare` would do so for a source that had been renamed from the output's name | Refused |
| A missing file of external data was said to be no plain file | It is said to be missing |

**The relay** got 36 kinds of record. Three compressions, UTF-16, a repeated claim and a committed transaction were scored, and aborted ones were never seen. A tombstone, Confluent's framing, Kafka Connect's envelope and `"id": null` became dead letters with their causes.
It waited out a cluster that was stopped for 75 s. An unpinned rollout, a revoked token, an erased tenant and a restore each made it exit with no dead letter. After all but the erasure, the next relay gave each claim one result.
One that was paused past the retention exited too, and the next had those claims scored again. A relay with other pins and another class of service got the old outcomes. By its code, a claim that is sent again after its version has been unpinned stops the relay until that is pinned again.

**The jar** agreed with the command on dated files, two witnesses, times with an offset, CRLF, and wrong or empty files. Three threads shared a verifier, with a quarter of their receipts damaged, and got the right verdicts. An interrupted thread gets an unchecked exception, and the verifier works again afterwards.
Of 40 spellings of a request file, the 27 that it refused had another value or were no valid request.

**External data** from `onnx`, `onnx_ir` and ONNX Runtime gave the commitment of the one file. Short files, links, pipes and paths out of the folder were refused. So is a subfolder, which ONNX allows.
Another model's data was refused only because a scale came out as NaN. Exporters write no checksum, so data that is long enough can't be told from the right data.

**Requests of 2^20 floats** were proved alone and in a job, through a backup and a restore, and through a full stop on PostgreSQL. With all their digits they take 20 MB of JSON, and are refused for the limit of 8 MiB on a body.

**XGBoost 3.2** takes an unseen category for a neighbour, and a prepared file takes it for a gap. Scores differed by up to 0.63, and each such result was marked.

## The release, installed and followed as it is written

From a fresh clone with Go 1.26.8, `make demo`, `make release` and `make image` passed, and Helm linted and packaged the chart. The wheel and a git URL each took a fitted XGBoost model to a verified score outside the checkout. The jar and the npm package verified a cluster's receipt.
The guides then ran once with the installed program, on two shared cores of a Zen 5:

| Guide | What ran |
|---|---|
| The locked backup | Under light load on SeaweedFS, all 23 names were overwritten and deleted, and every node was killed and its folder removed. With new keys, the restore took 0.5 s, and 12 new results came 4 s after the nodes started. Four old receipts were compared, and had the same bytes. All 3,156 results passed an audit against an earlier checkpoint |
| The upgrade | A cluster of 0.2.1 with two versions migrated in 1.7 s after `--prepare`. The scores were the same, and an audit of both releases' results passed |
| The relay | 3,000 claims from Kafka had one result each, through a kill. Sent to a webhook, each passed the Standard Webhooks library, and one that got 503 came again |
| The others | Keys, tokens, an erasure, a witness, a replica, a lost disk, `store replace`, and restores into six stores with a cold tier and into PostgreSQL |

No result was wrong or lost. These misled:

| Fault | Cure |
|---|---|
| The regulator's SQL read a column `score`, which no fitted classifier has | It reads `probabilities[2]`, and has a third question |
| The README's Python could not run as it stood, and its commands had `--slices` | Both run as tests, and neither they nor the demo need that flag |
| The guide's audit of a folder's dates lacked `--model` | Mended |
| `restore` into PostgreSQL said to start only the gateways and the provers | It says every node |
| The guide did not say that `store go-on` needs a majority running. With two of four stores, `status` still suggests that command, which then refuses and gives the remedy | The guide says so |
| No golden file had a bound column, lengths in floats, or a tenant's folder of receipts | Each has one now |

About 190 respellings of a table, JSON lines, a request file, two keys and an inclusion file, and 19 kinds of Parquet, gave the same result, a warning, or a refusal that named its cause.
A misspelled field in `node.json` is ignored in silence, by its reader's code. That was left, since a node must read the files of other releases.
