# Fresh models and tables, tried as a user would

**The problem.** Floats, names and tables had been tested only on the models and files that their authors had at hand.

## What was tried

| | Result |
|---|---|
| 32 exports from scikit-learn, XGBoost and LightGBM, fitted on the claims. Each had 200 ordinary and 150 odd rows, as a CSV with its columns reversed | Two were wrongly refused, and one of those showed a wrong score: see below. Two in doubles need `bits=`, and say so. No ordinary row was marked. Odd rows that ONNX Runtime scores were sometimes marked, and those that we looked at had a NaN or an overflow |
| 14 small PyTorch models, with huge, tiny, sparse and missing values | One was refused for a matrix of 104,720 × 115,200. No wrong score. `Softmax @ Relu` had no needless mark |
| The 371 models that 0.1.0's tests had it prepare, those of the deleted tests too, with their 127,339 requests | 351 are taken in floats. Of the other 20, `bits=` takes all but nine, which 0.1.0 wrote with a warning that they were not accurate. Scores differ only at a jump, a tie or a cancellation, where the last digits decide. The 17 marks are of the limits in the guide |
| The 23 hard cases of [floats](prepare-in-floats.md), with 12,400 requests | No wrong score, and no needless mark |
| 68 variants of a table | No crash, and no other score without a warning |

## What was fixed

| Fault | Cause | Fix, and what lost |
|---|---|---|
| `SVC(probability=True)` was up to 0.005 off with no mark, which made 0.0000017 of a rare class 0.00075. One such model was refused for it | libsvm does not return Platt's sigmoid. It iterates towards that, and stops early | The iteration is spelled out. For two classes it stopped within two rounds at each of 400,001 margins |
| An imputer of strings was refused with "could not convert string to float" | The plain graph had no choice among strings | An encoder maps each branch, and the choice is made of the numbers |
| Float16 needed `bits=` | Nothing rounded to it | Each node's result is rounded, at about a dozen float operations a value. Only widening the weights is cheaper, but is another model |
| A crop of values that were repeated or spread out was refused | The crop leaves a length that the period doesn't divide, so no view fits | The axis is cut at a multiple of its period, and folded. Looking for a period in the steps failed: the values and the zeros advance at different rates |
| A marked result was reported as "the model saw the nearest value inside it", even beside a label that came of a NaN. If an earlier request had an unknown category, it was only counted | One warning served every kind, for the first request alone | Each kind has its own words, its first request and its count |
| An unknown category that is a number was not listed | The card has no vocabulary for it | Its `Find` stages have the keys, so no format changes. A `Find` of one key is a test, and lists nothing. LightGBM's own categories are not listed: its file has only those that some split uses |
| A row of totals with no label was scored | | With no IDs, a last row of only sums and gaps is refused. Three terms must agree, so the column 1, 2, 3 passes, and 1, 2, 3, 6 needs IDs. One with an average in it is still scored, as the claim that it looks like |
| 40 MB of commas took 3.4 GB | Package `csv` keeps about 80 bytes for each cell | The cells and the bytes of a row are counted as it is read |
| `True` in a column of numbers, as `get_dummies` writes it, and requests with lone carriage returns were refused | | Both are read |
| A sealer took any file of an eighth of its heap | That ratio is of quantized files. `model inspect` of float files of 16, 64 and 224 MiB peaked at 242, 767 and 2,208 MiB, and at 1,122 for the second with a tenth of its weights zero. On a cluster, publishing the second took the sealer to 872 MiB, the gateway to 112, a prover to 3,298 and the command to 3,094 | The import itself is held to half of the heap. A greater ratio would refuse quantized files that fit, and would miss a small file's tables |

## Left as it is

The card's `Exp` squares ten times, so in doubles it is right to a part in 10^12, and `Exp(-3e-16) < 1` is false. 0.1.0 marked that request. The function is part of the receipt's format, so the guide states the tolerance.

Trees beside a linear model, and TF-IDF, are still refused.
