# A44: a file from quantize_static clamped a hidden layer, and said nothing

**How it showed.** An independent review of the fix for A2 sent 100 inputs that were each in range, and whose sum was not. The score was 56 for 200, as it is in ONNX Runtime, and was not marked as saturated.

**Cause.** Only `prepare` lists the values that are to be watched.

**Fix.** If `quantize_static` wrote a file and it has no list, the importer watches every 8-bit value that the proof computes. It gives the value eight spare codes beyond each end, sets the flag at the last of them, and then clamps it. The outputs are unchanged.

**Fixes that failed.** Watching the end codes themselves, as `prepare` does, marked all 16 held-out requests of each of two small transformers, since calibration leaves no room beyond the samples. With spare codes they had two and one marked.

**What is left.** `quantize_static` folds a `Relu` or a `Clip` into a range, and the file doesn't say so. An end at 0 is taken for a `Relu`, so a value that was positive in every sample and is negative in a request is still clamped in silence.
A range whose width is a multiple of 1/4 is taken for a `Clip`. What any other folded `Clip` cuts off is marked, though the score is right. Files from other quantizers, and 16-bit ones, are not watched.

**Test.** `test_an_activation_of_a_file_from_quantize_static_that_saturates_is_reported` and `test_a_file_from_quantize_static_reports_a_clamp_but_not_a_folded_relu_or_clip`. `test_a_file_from_quantize_static_reports_a_clamp_at_zero` is expected to fail.

**Cost.** Such a file has another commitment, and its card has a flag. By `model inspect`, a batch of 1,024 costs no more for a small recommender, 12% more for a convolutional network, and 24% and 46% more for two transformers.
Figures that were measured on files from `quantize_static` before this fix are too low by about as much. An empty list under `sliceproof.watch` turns the watch off.
