# KN35: A quantized file differs from ONNX Runtime

**Who found it.** The reference admitted it.

**How it showed.** The tests' exports went through `quantize_static` in three ways, and 20 of the files could be compared. Twelve agreed with ONNX Runtime to 0.05% of their range. These are the others' greatest differences, as shares of the range:

| Model | Ours from its plain run | Ours from its optimized run | Its two runs |
|---|---|---|---|
| A convolutional network, QDQ | 0.8% | 0.8% | 0.4% |
| A vision transformer, QDQ | 2.6% | 2.8% | 2.8% |
| The same, QOperator | 2.0% | 2.0% | 0 |
| A tabular transformer, QDQ | 6.1% | 7.2% | 7.2% |
| The same, QOperator | 4.2% | 4.2% | 0 |

**Cause.** We first took this for rounding that nobody could agree on, since ONNX Runtime's own two runs differ as much. That was wrong. The standard's reference evaluator settled it, on 2,000 requests to each QDQ file:

| Requests whose outputs are not the reference's | Tabular transformer | Vision transformer |
|---|---|---|
| ONNX Runtime, with no fusion | 0 | 0.05% |
| ONNX Runtime, optimized | 45% | 55% |
| Ours, before | 21% | 19% |
| The reference, with each 1/deviation cut to 12 bits; 16; 20 | 17%; 0.85%; 0.1% | 17%; 0.65%; 0.1% |
| Ours, now | 0.05% | 0 |

So both left the standard. Our normalization and softmax kept 12 bits, which moved one code in some hundreds, and each later rounding to 8 bits spread that.

**Fix.** A normalization of bytes finds its reciprocal root to 22 bits (`finenormalize.go`), and a `Softmax` of bytes takes the logarithms of `QLinearSoftmax`. `prepare` writes wider codes and measures their error, so its files keep their commitments.

**What 0.2.1 left.**

- *Fused kernels.* A QDQ file has two answers in ONNX Runtime, so no arithmetic gives both. Refusing would refuse every QDQ transformer.
- *Ties in the last bit,* on which the reference and ONNX Runtime differ too. A large model has one in most requests, so a mark would say nothing.
- A normalization of over 4,128 bytes keeps 12 bits, since its sum of squares can pass 2^28.

An inner clamp is the file's own meaning, in the standard and in ONNX Runtime, so its score is no wrong one. A file can ask for marks with `sliceproof.watch`.

**Test.** `test_a_transformer_from_quantize_static_is_within_a_hundredth_of_onnx_runtime` failed in both formats. Two tests `OfBytes` in `rows_test.go` try the bounds on which soundness rests.

**Cure.** The judge is now the file's [exact form](../../one-judge.md), which has the same commitment and only one answer in any runtime. Of 2,000 requests, 925 differ in some bit from the exported file's fused run, and none from the exact form's. The test is `test_a_transformer_whose_nodes_onnx_runtime_would_fuse`.

**Cost.** The tabular transformer's estimate rose by about 15%. Such a file gets a new commitment, of the importer's version 3, and only 0.2.0 computes its old one. Published versions stay as they are, and 0.2.0 verifies the new receipts.

## Trees after PCA

**How it showed.** With two or four columns of counts, 25 of 1,000 requests reached another leaf than in ONNX Runtime, with no mark.

**Cause.** A tree splits midway between two training rows, and a row of whole numbers often lies exactly there. The order of the product's terms then decides.

**Fix.** ONNX Runtime and NumPy both gave the bits of one fused multiply-add for each term, in order, on x86-64. A last layer of up to 8 × 8 weights before trees is now computed so. That made a row 1.4 times dearer with 2 columns and 2.3 times with 4, but 9 times with 16 and 20 times with 32. So a larger layer gets bounds, and marks. Marks alone took 2 to 25% of the requests with two columns ([WC4](WC4-a-forest-after-pca-marked-most-claims.md)).

**Test.** `test_counts_reach_onnx_runtimes_leaves_after_pca` and `test_a_split_on_a_component_that_is_only_rounding_is_marked`. Both failed before.

**Cost.** With 9 to 30 columns, 13 of 16 pipelines marked under 1%. A hundred deep trees on unscaled amounts marked 3%. The other two scaled one-hot columns and kept every component, so their trees split on pure rounding. One marked 77%, where 4% had been wrong, and the other was refused because all its samples were marked.
