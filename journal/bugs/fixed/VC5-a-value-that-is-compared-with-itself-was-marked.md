# VC5: A value that is compared with itself was marked

**Who found it.** An independent test of the fixes to models.

**How it showed.** `p == max(p)` after a `Sigmoid` marked every result, and a clamp at 10^-7 most.

**Cause.** MO3's bounds took the two operands to be independent, and gave a tiny sigmoid an error greater than itself.

**Fix.** Two bounded operands count as one value if they come of equal operands, and a choice between the two values that are compared is no jump. The first fix was looser, and caused [MS4](MS4-equal-sigmoids-of-unequal-values-were-not-marked.md).

**Test.** `test_a_jump_that_no_engine_could_move_is_not_marked`.

**Cost.** None.
