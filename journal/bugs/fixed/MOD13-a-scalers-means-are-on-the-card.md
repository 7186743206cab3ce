# MOD13. A scaler's means were on the card

**Found by** an independent test of fitted models.

**How it showed.** With a sparse matrix before XGBoost, each receipt had each scaled column's mean.

**Cause.** A sparse matrix's zero is a gap to XGBoost. The card tested for the column's values that the scaler takes to 0.

**Fix.** Such a split is written as a chain of splits that share its two children. The importer joins the chain into one secret test, whose answer changes at several thresholds, so no subtree is copied. It does so only where the file itself lists one child for both, which no exporter does, so published versions keep their commitments.
A ratio of scaled columns, and the limit of a logarithm after a scaler, are still computed by the card with the scaler's constants. SECURITY.md now says so.

**Test.** `test_one_hot_columns_before_xgboost_and_no_scaler_on_the_card` in `test_fitted_closed.py`, which fails with 0.3.0's package, and `TestAChainThatSharesItsChildrenKeepsItsAnswers`.

**Cost.** A file with such chains needs 0.3.1: an earlier importer copies the subtrees, and so gives another commitment.
