# A45: the Python package verified a saturated result in silence

**How it showed.** An independent review followed the flag of A2 through every verifier and client. `sliceproof.verify` gave the outputs of a receipt that had it, and no sign of it. The same held for a saturated input.

**Cause.** It left out the program's `saturated`.

**Fix.** It warns, and `Proved.saturated` lists the values.

**Test.** `test_an_activation_that_saturates_is_reported`.

**Cost.** None.
