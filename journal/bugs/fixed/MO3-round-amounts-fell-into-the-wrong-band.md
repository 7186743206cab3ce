# MO3: Round amounts fell into the wrong band

**Who found it.** An independent test of prepared models.

**How it showed.** `Floor(Log(10000) / Log(10))` was proved as 3, and `Pow(10, 5)` as 100000.0625.

**Cause.** `Log`, `Exp` and `Sqrt` are within some units of the last place, and a `Floor` makes one unit a whole step.

**Fix.** Whole powers are multiplied out even if the exponent varies, and `Sqrt` is rounded as IEEE 754 says. Any other function gets bounds, and a jump that differs between them marks the result. See [Last bits before a jump](../../last-bits.md).

**Test.** `test_whole_powers_and_roots_are_exact` and `test_only_a_jump_that_a_last_bit_decides_is_marked` in `test_misreadings.py`, and `test_exporters.py`.

**Cost.** The nodes between such a function and a jump are computed three times, trees included. An amount that lies on the jump is marked, even if it was right by luck. So a model whose trees split on the logarithm of a small count marks many results.
