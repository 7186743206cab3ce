# A40: a prepared model took different integers for equal

**How it showed.** An independent review prepared `Equal(a, b)` on postcodes. It gave 1 for 76,525 and 76,526. `a − b < 30` on dates, counted in days, was false for 19,390 and 19,361.
Few samples lie so close, so both reports gave an error of 0, and nothing was marked as saturated.

**Cause.** An integer whose range passed 32,767 was rounded to 16 bits, as a float is, and so was the difference. The guards of A6 covered only what is computed from one input.

**Fix.** In a sum of integers, the card reads a wide one as two digits, so the sum is exact. If a wide sum is only compared with constants, its codes hold just the integers near those.
An operand of 2^24 or more is reported as saturated, and a model whose samples have one in such a comparison is refused.

**What was left.** Floats that nearly tie were still rounded first, which is A41. An independent review found that large multiples of integers were rounded too, which is A48.

**Test.** `test_integers_of_several_inputs_are_compared_exactly`.

**Cost.** A wide integer in such a sum takes two readings. A model that compares two inputs beyond 2^24, such as times in seconds, is now refused.
