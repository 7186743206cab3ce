# FXP1. A comparison of several columns was not marked

**Found by** an independent test of the last fixes in Python.

**How it showed.** A function gave a linear model `paid + own > billed`, or `billed - paid - own > 0`. Up to 14% of ordinary rows were off by up to 0.07, with no mark. 0.3.0 refused such functions.

**Cause.** In floats such a value is computed in float32. A test of it was marked only near a constant that is not round, and only within the constant's own rounding. [FXF10](FXF10-a-function-in-float32-moved-splits.md)'s bound went only to trees, and took two computed operands with one float32 for equal.

**Fix.** A comparison or a bin is marked if that bound reaches the other side. Only functions of single columns count as equal.

**Test.** `test_a_comparison_of_several_columns_in_floats` in `test_fitted_closed.py`, which failed before the fix.

**Cost.** A tie of computed fractions is marked even where float32 decided it rightly, such as `part / billed > 0.5` for exactly half. Ties of whole numbers on a round threshold, and of equal columns, are not. A model is refused if all its samples are marked.
