# MO11: A NaN was spread where ONNX Runtime passes over it

**Who found it.** An independent test of prepared models.

**How it showed.** A `Normalizer` with `MAX`, a `Clip` with a missing limit and a `LabelEncoder` before version 4 gave other scores for a missing value.

**Cause.** They were built from maxima, which keep a NaN, and an `Imputer` then hid it.

**Fix.** Those three, `PRelu` and a fractional power of −∞ now do what ONNX Runtime does. Where its answer depends on the NaN's place, or we multiply by zeros, a NaN that a later node could hide marks the result.

**Test.** `test_a_nan_that_a_later_node_hides_is_read_rightly_or_marked` and `test_a_nan_is_a_key_only_from_opset_4` in `test_misreadings.py`.

**Cost.** A few operations for each value of those nodes.
