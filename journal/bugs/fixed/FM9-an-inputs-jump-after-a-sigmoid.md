# FM9. An input's jump after a `Sigmoid` has no guard

**Found by** an independent test of the first fix of [NM3](NM3-other-jumps-have-no-guard.md).

**How it showed.** `Floor(10 · Sigmoid(x))` differed for 11 of 1,001 values.

**Cause.** The guard knew only `Exp` and `Log`.

**Fix.** NM3's: the file's [exact form](../../one-judge.md). Our results were already those of a sigmoid that is rounded once.

**Test.** `test_the_floor_of_an_inputs_sigmoid`.

**Cost.** None.
