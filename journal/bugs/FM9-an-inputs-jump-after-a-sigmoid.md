# FM9. An input's jump after a `Sigmoid` has no guard

**Found by** an independent test of the first fix of [NM3](NM3-other-jumps-have-no-guard.md). **It is open.**

**How it showed.** `Floor(10 · Sigmoid(x))` differed for 11 of 1,001 values.

**Cause.** The guard knew only `Exp` and `Log`.

**Fix.** None. The guard is gone, so this is NM3.

**Test.** NM3's.

**Cost.** None.
