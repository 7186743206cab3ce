# MO1: An overflow of float16 was not marked

**Who found it.** An independent test of prepared models.

**How it showed.** A model divided a claim by a limit of 75,000 in float16. It verified as 0.047, where ONNX Runtime gives 0.857.

**Cause.** The rounding to float16 gave an infinity, which marks a result only if it reaches a sum or an output. A divisor, a `Clip` or a `Tanh` hid it.

**Fix.** Each rounding to float16 has a guard against a finite value that overflows. Two uses are left out, since the result is the same either way: a branch that a `Where` drops, and a softmax's score that a mask takes below the range.

**Test.** `test_each_limit_marks_though_a_later_node_hides_it` in `test_misreadings.py`, and the last graph of `test_exporters.py`.

**Cost.** Six more operations for each value of float16.
