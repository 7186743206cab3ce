# A75: a Clip in a file with symmetric activations marked every result

**How it showed.** An independent tester broke the fix for A44. `Clip(a, -1, 1)` went through `quantize_static` with `ActivationSymmetric`, and all its own calibration samples were marked as saturated, though their scores were right.

**Cause.** A folded `Clip` is told by the round width of its range, which was taken for 255 steps. A symmetric range has 254.

**Fix.** A range whose zero point is in the middle is tried with 254 steps too.

**What is left.** What a folded `Clip` with another width cuts off is still marked, as A44 says.

**Test.** `test_a_folded_clip_is_not_reported_if_the_range_is_symmetric`.

**Cost.** Such a file has another commitment.
