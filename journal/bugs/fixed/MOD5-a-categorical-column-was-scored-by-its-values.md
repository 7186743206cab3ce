# MOD5. A categorical column was scored by its values, for a model of codes

**Found by** an independent test of models.

**How it showed.** XGBoost or LightGBM was fitted on codes that it was told are categories. A frame with the categorical column got 93 wrong scores of 100.

**Cause.** `prepare` looks such a code up after taking its floor, and `Card.Encoded` took any lookup that could be traced to a column for a sign that its values are meant.

**Fix.** Only a lookup of the column as it is counts: through stages that move it, fill its gap, cast it or compare it with a key. No card changes, so published versions are mended too. The first rule lacked that comparison, and so refused a short list of categories before a linear model. Of 48 files that 0.3.0 prepared, only the six of codes are now judged otherwise.

**Test.** `test_a_model_that_was_fitted_on_codes_takes_no_values` and `TestACategoricalColumnNeedsEachVersionsEncoder`.

**Cost.** A categorical column that is scaled or binned before an encoder must be given as plain numbers.
