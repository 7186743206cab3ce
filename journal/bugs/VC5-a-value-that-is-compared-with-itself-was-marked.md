# VC5: A value that is compared with itself was marked

**Who found it.** An independent test of the fixes to models.

**How it showed.** `p == max(p)` after a `Sigmoid` marked every result, and a clamp at 10^-7 most.

**Cause.** MO3's bounds took the two operands to be independent, and gave a tiny sigmoid an error greater than itself.

**Fix.** Two bounded operands that are equal count as one value. A sigmoid's error is at most 1/256 of it.

**Test.** `test_a_jump_that_no_engine_could_move_is_not_marked`.

**Cost.** Below 10^-4, a jump follows the true sigmoid, where ONNX Runtime's own error may decide otherwise.
