# MO4: A scaler in doubles sent claims to other leaves

**Who found it.** An independent test of prepared models.

**How it showed.** A vote of XGBoost and a logistic regression, behind a scaler in doubles, gave 0.13 for a claim of 5,000, and should give 0.45.

**Cause.** The difference and the quotient were each rounded to float32, so the feature could be two units off. XGBoost's thresholds are training values, so common values lie exactly on them.

**Fix.** The proof keeps what each rounding drops (`pairs.py`), and rounds once. The means and scales stay secret. The result can still be a unit off if it is within about a millionth of a unit of a midpoint of two floats.

**Test.** `test_a_scaled_double_is_rounded_once` in `test_misreadings.py`, and `test_scalers_before_a_vote_of_trees` in `test_exporters.py`.

**Cost.** About 55 operations for each scaled double, where there were 6.
