# Fitted models

## The problem

A user's model reached us only through an exporter. An ordinary fraud pipeline became provable at the fourth export. XGBoost's own categories ended in the exporter's `RecursionError`, and LightGBM's needed codes that the user computed. For `HistGradientBoosting` with categories the exporter was wrong: 67% of the proved scores were off by over 0.01, with no warning.

## The options

| | Why not |
|---|---|
| Call the exporters, and compare with `predict` | It turns wrong scores into refusals, and still proves no model with categories |
| Write each step as ONNX nodes before the trees | XGBoost's thresholds are values of the training data, so a scaler that rounds otherwise moves whole groups of rows. Every step's roundings would have to be copied, for each release of scikit-learn. The scalers' constants would also be on the card |
| **Move each threshold back through the steps, with the steps' own code** | Chosen |

## The design

- **A number stays a function of one column.** The function is the step's own `transform`, on a copy that is cut down to that column. If it keeps the order, 64 rounds of bisection over the doubles find the least value that passes each split. So a `PowerTransformer` or a `QuantileTransformer` before trees is exact, costs nothing to prove, and stays secret. Where every such value is also a boundary of float32's rounding, the input is float32.
- **An encoder is asked, and not read.** Its `transform` of each category, of a gap and of an unseen value fills a table. Rare categories, `drop=` and target encoding need no code. A split of any such feature becomes a set of categories.
- **Values that count as gaps are an interval of the column**, which is moved to the end that the split's gaps go to. That is LightGBM's `zero_as_missing`, XGBoost's `missing=`, the zeros of a sparse matrix before XGBoost, and a logarithm's negative numbers.
- **A user's function is called on objects that record its arithmetic.**
- **Linear models and perceptrons go through floats.** `skl2onnx` exports what is left, such as PCA and support vector machines.
- **Nothing rests on all that.** The finished file is run by `model run` on the samples, on rows on both sides of the splits, and on a gap and an unseen value in each column. It must agree with the model's own `predict`.

Each `Tree` has a row of values and a cover for every node, from which [reasons](reasons.md) are made.

## Results

`make check-fitted` has 137 models. Each is within 10^-5, or XGBoost's own rounding, on rows that `prepare` has not seen, and equals ONNX Runtime's run of its file in every bit. The probabilities of trees are within about 10^-7.

These are single runs on three busy cores of an AMD EPYC, with 24,000 made-up claims and 800 providers as strings.

| Model | `prepare`, s | Its file, MB | Core-ms a row, by the cost model | Greatest difference on 2,000 new rows |
|---|---|---|---|---|
| XGBoost, depth 6: 250, 1,000 and 4,000 trees | 3.7, 6.8, 18.6 | 3.6, 11, 34 | 0.17, 0.59, 2.3 | 1.1 × 10^-6 |
| LightGBM: 1,000 and 4,000 | 5.1, 14.7 | 8, 27 | 0.9, 3.6 | 3 × 10^-8 |
| CatBoost with combinations: 1,000 and 3,000 | 8.6, 19.1 | 58, 166 | 1.1, 2.6 | 3 × 10^-8 |
| `HistGradientBoosting`, without the providers: 1,000 | 3.3 | 6 | 0.86 | 3 × 10^-8 |
| A random forest of numbers, unpruned: 100 | 8.3 | 26 | 0.19 | 4 × 10^-8 |

## What the comparison found

- **XGBoost 3.2 scores an unseen string as the next category in their order**, and refuses only one that comes after all. We take it for a gap, as pandas does under the training's type, and mark the result. The comparison leaves those rows out. It first used a string that sorts last, but with categories that are not ASCII XGBoost scores even that, and a model then passed only by chance.
- XGBoost 3.2 also cuts off its saved categories if they are not ASCII. They then come from the samples.
- **XGBoost's own sum is the limit for exponential objectives.** It adds leaves in float32, so 1,000 trees of `reg:gamma` on costs of 3,000 are up to 2.6 × 10^-5 of their size from the exact sum. That rounding is allowed: 3 × 2^-24 × (the base + 1) × the root of the trees' number.
- An isotonic calibration of XGBoost is refused at up to 4 × 10^-5, on under 1% of rows, since a steep step magnifies XGBoost's float32. Only a proof that rounds after each tree could follow that. `tolerance=` takes it.
- CatBoost with several targets and statistics of categories differs, and is refused.
- Our own mistakes: the sign of a support vector machine's margin, and a gap in a column that an indicator also reads.

## Wrong guesses

- A check that no output reads was to refuse what an encoder refuses. The importer leaves such nodes out, so the checks are now spare columns of the trees' input.
- A lookup with a key for NaN is no single choice to the importer, and would have put every split's set of categories on the card. A second lookup, which changes nothing, makes it one.
- A gap was first sent as the empty string, so a real empty string got a gap's score with no mark, where the model takes it for an unseen category. Then it was `nan`, with the same fault for that text. It is now `sliceproof:missing`.
- A regression on an unscaled year was off by 3 × 10^-5 in float32. A column that is far from 0 is now centred in doubles first.
- `run` of a data frame took 10 s for a logistic regression, since it asked `inspect` for the inputs and got every estimate of costs too. With `--no-costs` the whole test takes 2 s, and not 29.
- `None` and NaN were one gap, and scikit-learn's encoders take the one that training lacked for an unseen category. Refusing it would have refused models that were trained on both. So the encoder is asked about each. If its answers differ, the column lists `sliceproof:none` or `sliceproof:nan` as one more category, which Python sends. A table's null is still the gap of training.
- Naive Bayes went through the exporter's float32, and was off by 0.03 on a column of timestamps. Reading it as one quadratic form mended that, and broke the digits' data set, where a class's variance is a billionth of another's. Squaring each class's own distances does both: seven models are within 5 × 10^-6.

## PyTorch's modules

A module was exported and then held only to ONNX Runtime's run of that export, unless it had `max_length`. A frame worked only as a lone argument of floats, with no `id` and no bound column.
The export, which takes one request, is now held to `forward` on a whole batch. That also refuses a module whose answer depends on the batch's other rows. The bound is 10^-4 of the output's size, since two libraries' float32 sums differ. Tabular modules and a tiny BERT were within 5 × 10^-7.
A module doesn't say whether a column of integers is an index or an amount, so `forward` is tried with each. Nor does it say that it is a classifier, so its last step names the output. Logits are a `prediction`.

Folders that MLflow 3.19 itself saved were tried for all five libraries. Its default for PyTorch is a file of `torch.export`, which needed a loader of its own.

## What is left

- **CatBoost's combinations** of categories are looked up by the card. Above 4,096 the card lists those that training saw, and the 1,000 trees above have a card of 347 KB. A secret set for each split would need millions of members.
- **Trees beside a linear model** are proved in float32. If a scaler before them tells doubles apart, the samples must be float32.
- **A step that mixes columns before trees**, such as PCA, is computed in float32. XGBoost is then refused, since its thresholds lie on the data.
- Dates and text can only be bound. Features of them are computed before the request is sent.
