# PRF4. A `Where` of weights was read as a mask

**Found by** an independent test of the proofs.

**How it showed.** `Where(h > 0, weight, 0)` lost its weights, with no mark.

**Cause.** The rule for a mask didn't look at which operand was the condition.

**Fix.** It does. This model is now refused, for its jump in each token.

**Test.** `test_a_jump_in_each_token_is_refused`. That failed before the fix.

**Cost.** None.
