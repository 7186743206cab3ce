# KN35: A quantized file differs from ONNX Runtime

**Who found it.** The reference admitted it. **It is open.**

**How it showed.** The tests' exports went through `quantize_static` in three ways, and 20 of the files could be compared. Twelve agreed with ONNX Runtime to 0.05% of their range. These are the others' greatest differences, as shares of the range:

| Model | Ours from its plain run | Ours from its optimized run | Its two runs |
|---|---|---|---|
| A convolutional network, QDQ | 0.8% | 0.8% | 0.4% |
| A vision transformer, QDQ | 2.6% | 2.8% | 2.8% |
| The same, QOperator | 2.0% | 2.0% | 0 |
| A tabular transformer, QDQ | 6.1% | 7.2% | 7.2% |
| The same, QOperator | 4.2% | 4.2% | 0 |

**Cause.** The last was traced node by node. The first difference is in the rounding before its first attention's projection: 26 of 9,216 values are one code off, in 24 of 64 requests. That probably comes of the normalization before it, which is proved in fixed point. Each later rounding to 8 bits spreads it.

**Fix.** None. Three were weighed.

- *Agree with it.* A QDQ file has two answers there. For a QOperator file it would take its float32 arithmetic in every bit, and would change published commitments.
- *Mark a rounding that nearly ties.* That would mark at least the 24 of 64 ordinary requests.
- *Refuse such files.* That would refuse every transformer from `quantize_static`.

An inner clamp is the file's own meaning, and ONNX Runtime clamps too. Marking it would also change commitments. `prepare` has neither gap.

**Test.** `test_a_transformer_from_quantize_static_is_within_a_hundredth_of_onnx_runtime` is expected to fail.

**Cost.** None.
