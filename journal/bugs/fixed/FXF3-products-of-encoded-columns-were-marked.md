# FXF3. Products of encoded columns were marked

**Found by** an independent test of the fixes to fitted models.

**How it showed.** An encoder and `PolynomialFeatures` before XGBoost marked 87% of ordinary rows, or was refused. So did an encoder and `Normalizer` before LightGBM. 0.3.0 scored those rows rightly.

**Cause.** The fix of KNO2 gave every result of such a step an error, even an exact 0 or 1. XGBoost splits at values that training had, and LightGBM beside 0.

**Fix.** The card multiplies one-hot and ordinal columns exactly, as it does numbers. A `Normalizer` keeps an exact zero.
Products of scaled or target-encoded columns are still computed in float32. Before XGBoost they marked 18 to 69% of our rows, and with one-hot columns all.

**Test.** `test_exact_values_of_encoded_columns_mark_nothing` in `test_fitted_closed.py`, which failed before the fix.
