# A44: a file from quantize_static clamped a hidden layer, and said nothing

**How it showed.** An independent review of the fix for A2 sent 100 inputs that were each in range, and whose sum was not. The score was 56 for 200, as it is in ONNX Runtime, and was not marked as saturated.

**Cause.** Only `prepare` lists the values that are to be watched.

**The end of it.** The watch below was deleted, with its tests. It still missed real clamps, marked folded ones, and cost up to 46%. A quantized file's result is now promised to be that file's own, as ONNX Runtime computes it,
and `TestAgainstONNXRuntime` checks that none of its files has a flag. That is a narrower promise, and no fix. Whoever wants the float model's score [proves that](../../../docs/reference/floats.md).

**The first fix.** If `quantize_static` wrote a file and it has no list, the importer watches every 8-bit value that the proof computes. It gives the value eight spare codes beyond each end, sets the flag at the last of them, and then clamps it. The outputs are unchanged.

**Fixes that failed.** Watching the end codes themselves, as `prepare` does, marked all 16 held-out requests of each of two small transformers, since calibration leaves no room beyond the samples. With spare codes they had two and one marked.

**The clamp at 0.** `quantize_static` folds a `Relu` into a range that ends at 0, and a value that was positive in every sample gets the same range. At first neither was watched. But the file keeps the float model's declarations of shapes, with that of the value which went
with the `Relu`. `folded.go` lists those, and an end at 0 is now watched if none has the value's size. Sizes are used, since the declarations don't say which node a value belonged to. Of the tests' models that we tried, two got such a watch, and neither marked any more samples.

**Other files.** At first only files of 8 bits that name `quantize_static` as their producer were watched, and `onnx.utils.extract_model` alone was enough to lose that name. Now every file is watched that sliceproof did not write.
Spare codes failed for 16 bits, since no tensor can have more codes than those. Such a value is therefore quantized to bytes as well, for the flag alone. On 1,319 random and mutated files and 2,000 random graphs, the watch had none refused, and it changed no output of the graphs.

A count has a range whose width is a whole number, and that was taken for a `Clip`. It no longer is, if the file has no `Clip` and its declarations show that no value of that size was folded. Leaving out the first condition marked 199 of 200 results of a file with symmetric ranges, which keeps its `Clip`.

**What is left.** A clamp by under a thirty-second of the range is not marked, for the reason under "Fixes that failed". An end at 0 is not watched if a value of the same size was folded, or if the declarations are incomplete, as we take those of any other quantizer to be. Without them no fix is possible. We quantized `MatMul`, `MatMul` and `MatMul`, `Relu`, `MatMul` on samples whose hidden value was positive.
In both forms the two files had the same nodes and constants, byte for byte, though a negative hidden value means something else in each. Refusing such files would refuse every network with a `Relu`, and marking them would mark nearly all its results.
In such a file, a range whose width is a multiple of 1/4 is taken for a `Clip`. What any other folded `Clip` cuts off is marked, though the score is right. So is a clamp that a model was trained with.

**Test.** `test_an_activation_of_a_file_from_quantize_static_that_saturates_is_reported` and `test_a_file_from_quantize_static_reports_a_clamp_but_not_a_folded_relu_or_clip`. `test_a_file_from_quantize_static_reports_a_clamp_at_zero` and `test_a_clamp_at_zero_is_told_from_a_folded_relu` try the end at 0.
`test_a_file_from_any_quantizer_reports_a_clamp_but_not_a_folded_relu_or_clip`, `test_a_file_of_16_bits_reports_a_clamp` and `test_a_count_whose_range_is_a_round_number_is_not_taken_for_a_folded_clip` try the other files.
`test_a_file_with_no_declared_shapes_reports_a_clamp_at_zero` is expected to fail.

**Cost.** Each watched file has another commitment, and its card has a flag. By `model inspect`, a batch of 1,024 costs no more for a small recommender, 12% more for a convolutional network, and 24% and 46% more for two transformers.
Figures that were measured on files from `quantize_static` before this fix are too low by about as much. An empty list under `sliceproof.watch` turns the watch off. A QDQ file from which some tool has removed only the unused declarations needs that, or its `Relu`s are marked.
