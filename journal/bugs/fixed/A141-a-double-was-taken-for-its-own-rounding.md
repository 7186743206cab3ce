# A141: a computed double was taken for its own rounding

**How it showed.** The random model of seed 52289 casts the greatest of some doubles to float32 and back, and asks whether that is less than it was. The prepared file always said no, with no mark.

**Cause.** A cast of a value that the proof computes leaves no node. So both sides were functions of one value, and their comparison became a table that had no jump.

**Fix.** Such a float32 counts as another value once it is cast to a double. The comparison is then a near tie of two values, and is marked.

**Test.** `test_a_computed_double_is_not_taken_for_its_own_rounding`.
