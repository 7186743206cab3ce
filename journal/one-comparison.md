# One comparison, and readers that fail closed

## The problem

A reader guessed what a model does, and a comparison on the samples was trusted to catch it. Independent tests found a dozen wrong scores that passed that way, since no sample had a zero, a gap or an age on an edge.
Each path had a comparison of its own. That of fitted models dropped, in silence, each group of rows for which the model raised. That of files excused a quarter of the labels.

## The comparison

`comparison.py` takes groups of requests, and a way to ask the model. Its four rules are at its top.

- **The file answers first.** The model is asked only about the requests that the file has neither refused nor marked, in one batch. If it raises, halving finds one request to name. Asking the model first would take a call for each row that it refuses.
  So `model run` has a hidden flag, `--list-refusals`. Without it, each refused request would cost another import of the file.
- **Mixes of the samples** show how often last bits decide, which two samples can't. The fewer the samples, the more values are interpolated.
- **Last bits** are told from a misreading [as before](prepare-without-guards.md#telling-last-bits-from-a-misreading), and only for ONNX files. A fitted model is excused nothing.

| How large a share may get another answer | What came of it |
|---|---|
| A quarter, as before | Breaks the guide's promise |
| The tolerance, counting only answers that match neither the float32 run nor the run in doubles | K-means on years matches the run in doubles, and still differs from both `predict` and ONNX Runtime |
| **The tolerance, against the float32 run** | Chosen. Of the pipelines in our tests, it refuses five by default: 60 clusters of years (4.7%), a forest after three projections of digits (2%), a forest after PCA of counts (1.9%), neighbours in 300 columns (2.7%) and a stack that ends in trees (1.8%) |

The stack is the price. There our file equalled `predict` on all of 600 rows, and ONNX Runtime was the one that differed. An exported file doesn't tell us that, so the refusal advises giving the fitted model.

**Wrong guesses.** A file's constants of 10^9 are masks. As a request's values they only showed that ONNX Runtime's `LRN` keeps a running sum. The neighbours of 0 only showed how functions underflow. Both are left out.
Rows far from the samples need 100 times the tolerance in floats: a year of 0 is a thousand spreads away. And 1,300 made requests made a small transformer five times slower to prepare, so their number now falls as a request's work grows.

## Following a function

| Option | Why not |
|---|---|
| Real frames of objects that record arithmetic, as before | `isna`, `replace` and `nan_to_num` pass objects by, and no method of the objects can notice |
| An extension array of pandas | `np.where` turns it into plain objects, after which the same happens |
| Running the function once for each answer to each test | Twenty filled columns make a million runs |
| **A stand-in for the whole frame, with a list of operations** | Chosen. The real frame inside it only moves elements about |

`pd.DataFrame`, `pd.concat` and `np.asarray` never ask their arguments what to do, and the stand-in raises if they get it. So the function runs with other objects under the names `pd` and `np`. That only lets more be followed.
We ran 66 common idioms on 0.3.0 and on the new code. Nine that 0.3.0 took were refused at first, such as `eval` and `np.append`, and are now taken.

## Jumps, and what a step refuses

`jumps.py` moves any test of a rising function back to the column. Where a function loses the order, as `abs` does, the graph computes that much, and the rest is still moved back. A grid of values used to decide whether a function rises, and would have missed `min(|x - 40|, 3)`. Now its steps decide.

After a step that `skl2onnx` exports, or a logarithm in float32, nothing can be moved back. The trees are then proved on each feature's least and greatest value, and a result is marked unless both reach the same leaves. At first the two sums were compared, and two trees' changes cancelled.

`demands.py` asks each step whether it takes a gap, an infinity, a huge or a negative value. A table of what each class refuses would have been wrong for sparse matrices, and for the next release.

## Results

`random_pipelines.py` prepares each pipeline on 2 to 100 samples, and holds it to `predict` on some 350 later rows.

| | Pipelines | Right | With an unmarked difference | Refused, though listed | Unlisted and refused |
|---|---|---|---|---|---|
| 0.3.0's package, seeds from 0 | 300 | 155 | 26 | 110 | 9 |
| New, seeds from 10,000, which no earlier run had | 3,500 | 3,298 | 0 | 14 | 188 |

- The 26 show MOD3, MOD9, MOD10 and MOD18. Most of the 110 have functions that 0.3.0 didn't list, and five came of a fault of the program that ran them. The tests of the other bugs are written by hand. Each of the 155 is still taken and right.
- Some 3,500 earlier pipelines guided the work. They found a logarithm in float32 before XGBoost, an imputer of `None` that refuses NaN, bins on a computed column, and CatBoost's regressor taken for a classifier.
- The long run came before three small changes: `RobustScaler`'s rounding in float32, wider marks for neighbours on a column of dates, and fewer made rows. Its refusals led to the first two. It was not repeated.
- 52 of the 3,298 mark or refuse some ordinary rows that the model takes, and 25 over a tenth of them. Those that we looked at have neighbours that tie, or XGBoost's thresholds on products of whole numbers.
- Of the 14, three have a scaled row of imputed means, whose length is only rounding, before a `Normalizer` or PCA. Two have `abs` after a `QuantileTransformer`.

**Time.** Processor time of `prepare` over 0.3.0's, in single runs on a busy machine:

| | Median | Over twice |
|---|---|---|
| 138 fitted models | 0.98 | One, at 2.2 times 0.2 s |
| 38 exported files, on 2 and on 200 samples | 1.25 | Five of the 76, at up to 3.3 times 0.1 s, and 2.4 times 0.5 s |

**A row's cost** rose by over a tenth for 6 of the 138, and most, by 59%, for a logistic regression after a function.
