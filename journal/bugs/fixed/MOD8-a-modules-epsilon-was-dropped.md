# MOD8. A module's epsilon was dropped

**Found by** an independent test of fitted models and modules.

**How it showed.** `log(x + 1e-8)` became `log(x)`, so a claim with a 0 got another score, with no mark.

**Cause.** The exporter's optimizer takes a constant near 0 or 1 for that number.

**Fix.** The module is exported without it. Only constants are folded, and a batch normalization into its convolution. The export is compared with `forward` on zeros, gaps, negative numbers and each constant's neighbours too.

Three other differences of the exporter went with it. `//` and `%` by a fraction are spelled as PyTorch computes them, or marked where rounding decides. A branch that a `try` hides is refused. In floats, a query that sees no key gets PyTorch's zeros. With `bits=` such a query is marked, also if the model is then kept in floats.

**Test.** `test_a_step_is_the_modules_on_values_that_no_sample_has`, `test_a_branch_that_a_try_hides_is_refused` and `test_a_mask_that_hides_every_token_has_the_modules_answer_in_floats`, in `make check-prepare`. That failed before the fix.

**Cost.** A small perceptron with batch normalizations costs 12% more to prove in floats.
