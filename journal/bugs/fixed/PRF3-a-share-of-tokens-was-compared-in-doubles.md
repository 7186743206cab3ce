# PRF3. A share of tokens was compared in doubles

**Found by** an independent test of the proofs.

**How it showed.** With one unknown word in ten, `share >= 0.1` was false, with no mark.

**Cause.** Tables of exact values were computed in doubles, and compared with a float32 constant.

**Fix.** `rules._exactly` rounds each node's result to its type.

**Test.** `test_a_share_of_words_is_rounded_as_float32_is`. That failed before the fix.

**Cost.** None.
