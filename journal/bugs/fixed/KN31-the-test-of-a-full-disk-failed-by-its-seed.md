# KN31: the test of a full disk failed by its seed

An independent test of the known issues found it.

**How it showed.** `TestSubmit/FullDisk` failed for about one seed in seven.

**Cause.** The test was wrong. It drew limits from the input's size upward, but `submit`'s private copy is larger, so some runs rightly kept no receipt.

**Fix.** The limits are drawn from a quarter above the input's size. Its assertions are unchanged.

**Test.** The same test, with `SLICEPROOF_SEED=7`.

**Cost.** None.
