# A162: a prepared Binarizer scored a NaN

**How it showed.** A request with a NaN got a score, where ONNX Runtime refuses it.

**Cause.** A `Binarizer` became a comparison, which is false for a NaN.

**Fix.** A guard refuses the request if the card computes the operand, and otherwise marks the result.

**Test.** `test_a_nan_is_not_binarized`.

**Cost.** One more reading of the operand. Such files must be prepared again.
