# Running the forward pass once

**The problem.** Every proof names the batch root, which binds the outputs. So the whole model runs before any slice is proved, and each slice's prover then runs its layers again.

| Design | Verdict |
|---|---|
| Send the sums to the slices' provers | 160 KB a row. Hashing and sending that would take a third of the gain, by arithmetic |
| Each slice's prover runs its own layers, in turn | The slices would wait for each other, and disputes go by chunks of rows |
| Slices name only the inputs, and the ends bind the outputs | Changes what is proved, and needs the last design too |
| **One prover runs the whole batch, keeps the witnesses, and proves the slices** | Taken. Its answers are the same bytes, so any other prover can take over by the usual path |

Only the last was built then, and the second [later](pipeline.md). These are core-seconds of the forward pass and the slices of 4,096 rows of the 60M model, in 8 slices, in two runs on a crowded Zen 5:

| Keys | Twice | Once |
|---|---|---|
| Memos only | 30.8, 30.6 | 23.6, 25.5 |
| Kept whole, which takes 1.5 GiB | 26.1 in the second run | 24.0, 23.8 |

So it gains 9% where keys are whole. A keeper uses all of a cut's keys, and if it has no room for them, while dealt slices would, only 2% is left.
The witnesses take 510 KB a row, or 2.1 GiB. Taking that from whole keys would cost live batches more than it saves, so witnesses get only what keys leave. By the budget's arithmetic, a prover of 10 GiB with 200 versions has little such room, and one of 16 GiB has enough.

In the simulator a bulk row went from 0.0068 core-seconds to 0.0062, and an exchange's peak by about 3%. On a real cluster of three provers, 15 of the 60M model's 20 bulk slices were proved from kept witnesses, and all 19,393 results verified. The gain was not timed there.

**What it costs.** A batch takes as long as one prover needs, so an idle cluster doesn't do it, and nor does one whose loaded lines fill two thirds of their memory.
A new scheduler doesn't know which batches were whole, and proves those again.
