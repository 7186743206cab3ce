# One judge for trees and quantized files

## The problem

Three open bugs were one: [KN35](bugs/fixed/KN35-a-quantized-file-differs-from-onnx-runtime.md), [NM3](bugs/fixed/NM3-other-jumps-have-no-guard.md) and [FM9](bugs/fixed/FM9-an-inputs-jump-after-a-sigmoid.md). Each said that a receipt differs from ONNX Runtime's run of the published file.
But ONNX Runtime has several answers for such a file. Fusion changes a quantized softmax, a batch changes `Log`, and threads change the order of a forest's leaves. On KN35's transformer its fused and unfused runs differ by over 1% of the range in 542 of 2,000 requests. No arithmetic equals both, so an approver had nothing to hold a receipt to.

## The options

| | What it gives | Why not |
|---|---|---|
| Mark a result near a jump (db26c1a0) | No unmarked difference at an input's jump | Ordinary data lies on such jumps: 497 of 500 counts were marked, and all had been right. It changed commitments too |
| Refuse a jump after an inexact function | The same | It refuses `Sigmoid(x) > 0.5`, a `PowerTransformer` before trees, and every QDQ transformer |
| Cast each inexact node to double and back | KN35 from 543 to 1 of 2,000 | The last one is our fixed-point softmax. Two libraries' `Log` of doubles can still round apart |
| A fixed local function for each node, as in floats | Not built | A quantized node has no meaning of its own. A product, its bias, a `Relu` and the rounding after it are one rule, and a softmax has three, by where it stands. Each rule would be written a third time, after the importer and `reference.py`, and so would each rule of the trees' operators |
| Add leaves exactly, and round each of the card's functions once | Not built | Every forest would get a new commitment and more parts to prove, and the runtime's own sum would still need replacing |
| **Write the compiled model back as ONNX** | Every bit, by construction | Chosen |

## The design

After the importer, any model is eight integer ops between two lists of stages, and a stage is IEEE 754's basic operations in a fixed order. All of that has one meaning in ONNX. So [package exact](../internal/ml/importer/exact/exact.go) writes that program, and knows nothing of softmaxes, scalers or post-transforms.
A new operator of the importer has its judge with no more work. A new kind of model needs only to be written as a plain ONNX file and passed to `importer.Exact`, or `sliceproof.exact`.

**The importer can't read that graph back.** A model's soundness rests on ranges that only the importer's lemmas give (`BoundedSum`), and a file's author may be hostile. So the exact form carries its source. The importer compiles the source, writes the graph again, and refuses any difference.

So nothing that is proved has changed. There is no new importer's version, and a row costs what it did. A file and its exact form have one commitment, so the exact form judges receipts that were issued before it existed. The exception is a version that 0.2.0 read otherwise (ZM1), which has no exact form.

## Results

Requests with any bit that differs from ours. The first five models are the bugs' own, and the others were trained afterwards, on data of their own.

| Model | Requests | ONNX Runtime on the exported file, alone; in a batch on three threads | On the exact form |
|---|---|---|---|
| KN35, a QDQ transformer | 2,000 | 925; 925 | 0 |
| NM3, `Log` before trees | 2,000 | 116; 116 | 0 |
| NM3, an index | 1,999 | 16; 94 | 0 |
| NM3, `Floor(Gelu)` | 121 | 29; 29 | 0 |
| FM9 | 1,001 | 11; 11 | 0 |
| XGBoost, 1,000 trees of depth 8 | 2,000 | 1,942; 1,923 | 0 |
| LightGBM, five classes, with categories | 2,000 | 1,996; 1,959 | 0 |
| CatBoost, five classes | 2,000 | 1,995; 1,971 | 0 |
| A random forest after `PowerTransformer` | 2,000 | 2,000; 1,918 | 0 |
| Five more of trees, and four quantized perceptrons | 18,000 | Up to 1,988 each | 0 |

The last column holds for ONNX Runtime 1.32 alone, in a batch, on three threads, unoptimized and without prepacking, and for 1.23 and 1.19 in a batch. It holds on an emulated ARM processor for 200 requests of each, and in ONNX's own NumPy evaluator for 50. One receipt of each exported file verified under its exact form's commitment.
The importer's tests hold every quantized file and file of trees that they import to its exact form, random and damaged ones included.

| Model | The file, MB | Its exact form | Nodes | ONNX Runtime loads it in, s | A request in a batch, ms |
|---|---|---|---|---|---|
| XGBoost, 1,000 trees | 3.4 | 4.7 | | | |
| The 60M model | 62 | 66 | 2,049 | 1.1 | 7 |
| MiniLM-L6 in 16 bits, 32 tokens | 45 | 51 | 10,586 | 2.3 | 120 |
| An LSTM of 64 steps in 16 bits | 1.3 | 13 | 13,539 | 3.5 | |

Those are single runs on a busy machine, and the nodes of the middle two were counted before the last change below. Their outputs agree in every bit too.

| Change | Gains, by itself |
|---|---|
| The graph reads the source's weights, found by a hash, and keeps no copy | The 60M model's form is 1.06 times its file, and not twice. A cluster takes 409 MiB by default |
| Those hashes on every core | `model run` of that form takes 1.7 s, and not 4.0. Its source takes 0.9 |
| No `Reshape` that changes nothing | The LSTM has 13,539 nodes, and not 20,966 |

## What a runtime does to plain arithmetic

These were designed around. Of the 120 random lists of stages in `TestEveryStageIsExact`, 52 differ without the first, and 4 without the second. With the runtime's own `Exp` of doubles, 26 do.

- ONNX Runtime's `Where` turns −0 into 0, which a later division shows. A stage's choice is a `GatherElements`.
- Its optimizer drops a sum with the constant 0, and makes one quotient of `1/x` and a product. So a stage's constants are repeated for a number of requests that only the data gives.
- It may merge a constant factor into a `MatMul` as a float32. So tensors are int64 between ops, and doubles only inside a product that can't pass 2^53.

Two more were found only by trying. Version 1.19 could not load nodes without names, and the NumPy evaluator scans only the first axis.

## What it costs, and what is left

- **The exported file still has several answers.** Whoever compares that with a receipt sees the differences above. `publish` says so, and names the command.
- **The graph can't be read for its layers.** It shows what is proved, and not that this is near the model that was trained. The comparisons with ONNX Runtime and `reference.py` remain for that, and `prepare` reports the distance.
- **The importer and this package are frozen together.** A change to either would refuse stored exact forms, so it needs a new version of the format. `TestStoredExactFormsStillOpen` fails first.
- **Each function of 16 bits brings its table,** some 30 KB, so a long unrolled network's file grows tenfold. At 512 steps it had 105 MB.
- **`Gelu` stays 0 below about −8.5,** where its true value is under 10^-16. `erfc` would change the floor of 6 of NM3's 121 values from 0, which ONNX Runtime gives too, to −1. It would also change the commitment of a file that ends in a `Gelu`, and give `publish` a third reading of one file.
- **`prepare` still takes float32 trees through floats,** since that hides their sums. A row of XGBoost's five classes costs an estimated 2.5 core-ms there, and 0.44 as exported. `prepare` writes the exported model's exact form only where floats refuse, so no file that it took has changed its route.
- A runtime that is told to flush subnormal numbers, or to compute in fewer bits, no longer follows the standard.
