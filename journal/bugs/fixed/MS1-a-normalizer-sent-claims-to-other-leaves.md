# MS1: A normalizer sent claims to other leaves

**Who found it.** The new test of exporters' pipelines.

**How it showed.** A `Normalizer` with L1 or L2 before a vote with XGBoost gave 0.17 for a training row, where ONNX Runtime gives 0.14.

**Cause.** ONNX Runtime adds a row from left to right, and takes the root of x²/Σx². We used an exact sum and x/√Σx², which differ in the last bit.

**Fix.** Rows of up to 256 values are computed in ONNX Runtime's order.

**Test.** `test_other_steps_before_a_vote_of_trees` in `test_exporters.py`.

**Cost.** An addition for each value, and with L2 a root for each.
