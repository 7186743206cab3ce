# A135: a test of a logarithm of doubles marked half the results

**How it showed.** An independent tester used a column of doubles that is 0 in 30% of the rows. `Where(IsInf(Log x), 0, Log x)` was not accurate, and it and `Log(x + 1) > 0` marked half the requests. Both had been right before the fix for A49.

**Cause.** Libraries differ in the last digits of an `Exp`, a `Log` or a `Pow`, so every jump after one was left to the proof. That rounds its operand to 16 bits, has no code for infinity, and can't tell an exact tie from a near one.

**Fix.** The card computes the jump again. It also computes it with each such function's result 2^-30 smaller and larger, and the result is marked if those two differ (`guards.last_digits`). `Exp(0)`, `Log(1)` and the powers of 1 are exact, and are not moved.
`IsInf` of a double also took everything beyond 3.4e38 for infinite. It now compares with the largest double.

**Fixes that failed.** Exceptions for `IsInf` and for the sign of a logarithm, with finer codes around a compared constant. They did nothing for a `Floor`.

**What is left.** The proof still makes a `Ceil` or a `Sign`, and any jump but `IsNaN` and `IsInf` if the columns were rearranged after the function. Infinities and exact ties are then marked, and the report may have a miss.

**Test.** `test_a_jump_of_doubles_on_which_libraries_agree_is_not_marked`, and `test_a_power_or_a_logarithm_of_doubles_is_reported_near_a_jump` as before. `test_a_jump_of_a_logarithm_whose_columns_were_moved_is_not_marked` was expected to fail.

**Cost.** The card has two more copies of the stages between each such function and each jump after it.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
