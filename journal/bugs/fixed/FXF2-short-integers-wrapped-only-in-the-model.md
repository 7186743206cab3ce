# FXF2. Short integers wrapped around only in the model

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `age * days` of `int16` columns got another score than the model's for 1,000 days, with no mark. 0.3.0 did so too.

**Cause.** A function's integers are followed as doubles.

**Fix.** A request is refused, or in floats marked, if a result leaves a short or an unsigned type.

**Test.** `test_a_short_integer_that_wraps_around_has_no_score` in `test_fitted_closed.py`, which failed before the fix.
