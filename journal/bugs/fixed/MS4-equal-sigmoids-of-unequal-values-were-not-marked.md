# MS4: Equal sigmoids of unequal values were not marked

**Who found it.** An independent review of the fix of VC5. No release had it.

**How it showed.** `Sigmoid(a) > Sigmoid(b)` near 1, and `Sigmoid(x) < 1e-7`, differed from ONNX Runtime with no mark. So did `Sigmoid(x) > 1`, since its `Sigmoid` and `Tanh` can pass 1.

**Cause.** That fix took any two equal results for one value, and gave a small sigmoid less error than ONNX Runtime's has.

**Fix.** Each bounded value has a pedigree: its formula without the inexact functions. Equal results count as one only if their pedigrees are equal too. The sigmoid's error is absolute again, and a clamp that is written as a choice gets no guard.

0.2.0's test of jumps on which libraries agree is back as it was. The bounds of a double's logarithm no longer cross 1, and a tiny operand's exponential has none.

**Test.** `test_equal_results_of_unequal_values_are_right_or_marked` and `test_a_jump_in_the_tail_of_a_function_is_right_or_marked`.

**Cost.** A comparison of two such values runs their formulas once more.
