# A131: a Scaler of integers was computed in doubles, and gave the wrong class

**How it showed.** An independent tester prepared a `StandardScaler`, a `Binarizer` and a logistic regression on Unix times in int64. Of 300 requests near the mean, 64 got another class than in ONNX Runtime, with no mark.
A regression on dates such as 20240101 was no longer accurate. The fix for A49 caused both.

**Cause.** A node was computed in doubles whenever its first operand's type needed them. But ONNX Runtime's `Scaler` converts an integer to float32 first. And the card took an input's center off in doubles, even if the model had cast that input to float32.

**Fix.** `_working_type` gives the type in which ONNX Runtime computes. That is float32 for the operators of `ai.onnx.ml` and for the quantized ones, apart from a `Scaler` of doubles and those that only move, impute or look up values.
The card takes a center off in doubles only if the model's own arithmetic reads that value in doubles. A product that takes gains and biases into its weights keeps the type of the first of them.

**Test.** `test_integers_beyond_float32_are_rounded_where_the_model_rounds_them`.

**Cost.** Such files must be prepared again.
