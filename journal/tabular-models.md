# Tabular models: embeddings, preprocessing and a final softmax

A lookup is no longer proved as a dense layer, as it is on this page: [the slice argument](slice-argument.md) now reads a table directly. The stages that need no proof still work as described.

**The problem.** Import took multilayer perceptrons, and our tests agreed, because we had written their models. So we
exported eight tabular networks with both of PyTorch 2.16's exporters and four scikit-learn pipelines with skl2onnx 1.20,
and quantized each in both forms: 40 files. Only 2 imported. The rest had a lookup, `(x - mean) / std` or a
`BatchNormalization` on an input, a `Softmax`, or scikit-learn's `ArgMax` and labels. Any cure had to leave the proof system, and
the commitments of models that already imported, as they were.

## A lookup is a dense layer

A dense layer is proved as an accumulator and then a step function for each channel, of any shape. Make the accumulator
the row's number and the steps a column of the table, and that is a `Gather`. Functions after it fold into the steps.

- *Not built: one-hot inputs and a real product.* A request would hold a code for each row of each table.
- *Not built: a lookup argument of its own.* It would be new code in the verifier, to prove what the steps prove already.

An index needs more than a byte. We first meant base 256, but a third digit's place value, 65,536, is no 16-bit weight. Base
128 reaches 2^21 rows with one rule, and costs a second code for tables of 129 to 256 rows. The client reduces a negative
index, or the steps would hold each table twice. The range check is the client's too: it is part of turning a request
into codes, which the verifier repeats.

Written naively, 24 tables are 24 layers, and each tensor that crosses a cut is a commitment that a join must check. So all
lookups that products read become one op, and an input is one tensor however the graph cuts it up.

| Model | Predicted core-seconds for a batch of 16 | Receipt, bytes |
|---|---|---|
| One table of 10 rows, and nothing else | 1.2 | 167,616 |
| 26 fields that share 2,000 × 16 | 2.1 | 167,534 |
| One table of 100,000 × 16 | 2.5 | 167,610 |
| 40 tables, each with an input of its own | 2.6 | 170,275 |

Each of those was also proved and verified. The prediction is that of `model inspect`. For the fraud example it says 1.7 for a
batch of 1,024; `prove` less `model commit` took 2.2 s of user time, and 2.9 more in the kernel, in a cold process on a crowded machine.

## What needs no proof

Standardizing an input is float arithmetic on a value that is not yet a byte, so no table can hold it.

1. *Fold it into the first layer.* That changes the quantization, and so the scores.
2. *A scale and a zero point for each column.* `fl(fl(x - m) / d) / s` is not `x / s' + z'` at every rounding.
3. *255 thresholds a column in the card.* Exact for any monotone function, but an estimated 2.5 KB a column in every receipt.
4. *The operations themselves in the card.* Chosen: exact, and 22 bytes a column (1,000 columns made a receipt of 189,042 bytes).

A softmax is the same case at the other end. With two classes it would fit a table of two codes; with more it is a sum and a
division in floats, which we could prove only approximately. But it is a public function of proved bytes, so the verifier
can simply compute it. One small interpreter, `receipt/stage.go`, serves both ends. The price is that a receipt shows the logits.

## What we checked

All 40 files now import. On 32, every output is ONNX Runtime's in every bit. Four end in a float `LogSoftmax`, and differ by
up to 1.2e-7. Four are QDQ files with a `Softmax`: equal with its optimizer off, and a step apart in 30 to 50% of the values with
it on. We proved and verified twelve of them. The tests rebuild the same graphs without the frameworks (80 more models), and 295 models that
imported before have the same digests and cuts.

A wrong guess: that `quantize_static` leaves all preprocessing in floats. It leaves `Sub` and `Div`, but quantizes the
operands of `Mul` and `Add`, raw inputs included, with one scale for all columns. Such a model is proved faithfully, and may be a poor one.

**Not done.** Layer normalization mixes channels in floats in the middle of the network, where no verifier can repeat it.
Indices that the model computes, hashing with `Mod`, and one-hot encoding are refused.
