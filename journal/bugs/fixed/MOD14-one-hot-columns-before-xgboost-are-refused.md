# MOD14. One-hot columns with a passthrough before XGBoost were refused

**Found by** an independent test of fitted models.

**How it showed.** `ColumnTransformer(OneHotEncoder(), remainder="passthrough")` before XGBoost was refused, with every default.

**Cause.** The reader rounded to float32 before it looked for a sparse matrix's zero, so a tiny value was a gap only to the file.

**Fix.** The zero is looked for before rounding.

**Test.** `test_one_hot_columns_before_xgboost_and_no_scaler_on_the_card` in `test_fitted_closed.py`. It fails with 0.3.0's package.
