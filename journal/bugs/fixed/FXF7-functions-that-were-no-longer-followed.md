# FXF7. Some functions were no longer followed

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `row.age` in `apply`, `dtype`, `np.average`, `hsplit`, `empty_like` and `apply_along_axis` were refused. 0.3.0 took them.

**Cause.** The list of operations that fixed MOD3 lacked them.

**Fix.** They are on the list. `np.vectorize` is still refused.

**Test.** Four more functions in `user_functions.py`, which failed before the fix. `empty_like` was tried only by hand.
