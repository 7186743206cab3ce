# A72: a price that was rounded to cents was always marked as saturated

**How it showed.** An independent tester broke the fix for A41. All 200 results of `Round(100 * premium) / 100` were marked, though none was over 0.03% off.

**Cause.** Every jump of an integer was watched, and this one jumps between any two codes.

**Fix.** A `Floor`, `Ceil` or `Round` is not watched where one unit is under 1% both of its value and of its range, if the integer is a quantity: it is only scaled, moved and added up. An index, or an integer that is compared or multiplied by another value, is watched as before. [A91](A91-a-rounded-quantity-was-compared-unwatched.md) mended a gap in this.

**What is left.** Such a quantity has the error of any other score, which the report gives, and so can be some units off with no mark. One that is under a hundred units is still watched.

**Test.** `test_a_rounded_price_is_not_reported_but_a_rounded_index_is`.

**Cost.** None.
