# FXF5. A frame of int16 and float32 was refused

**Found by** an independent test of the fixes to fitted models.

**How it showed.** A scaler of such a frame before trees differed on the rows at the splits. 0.3.0 took it.

**Cause.** A made row's fraction turned the `int16` column into doubles, and the model then scaled in doubles.

**Fix.** Beside float32, a short integer's column becomes float32.

**Test.** `test_short_integers_beside_float32` in `test_fitted_closed.py`, which failed before the fix.
