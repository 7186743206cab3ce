# A104: a capped maximum of wide integers was refused

An independent tester found it around the fix for A90.

**How it showed.** `Min(ReduceMax(amounts), 1)` of int64 says whether there is any amount. With amounts of 0 or of 1,000 to 100,000, it was right in 200 of 200 requests at dfa11fa. `prepare` now refuses it, and says that the output's integers are too wide, though they are 0 and 1. So it does `Min(Max(a, b), 1)`.

**Cause.** The maximum is rounded, and all that is computed from it counts as rounded. The refusal is on the safe side, since an amount of 1 could be rounded to 0.

**Fix.** A bound on the greatest or the least of some integers is applied to each of them first, which gives the same result. They are then narrow enough for exact codes, so the rule of [A100](A100-a-watched-jump-excuses-rounded-integers.md) needs no exception.

**Test.** `test_a_flag_that_is_a_capped_maximum_of_wide_integers_is_prepared` and `test_the_greatest_or_least_of_wide_integers_is_exact_once_it_is_bounded`.

**Cost.** The bound is applied to more values, in the card if they are one input's.
