# FXF11. A scaler before some functions is on the card

**Found by** an independent test of the fixes to fitted models.

**How it showed.** After a scaler, `abs`, a square, a product with a flag or a ratio puts its means and scales on the card. The limit of a logarithm before a forest shows one constant. 0.3.0 showed as much or more, though its SECURITY.md said otherwise.

**Cause.** The card computes a feature up to its last step that loses the order, and tests what a step refuses.

**Fix.** None yet. A function of one column could be cut into rising and falling pieces, and tested by [MOD13](fixed/MOD13-a-scalers-means-are-on-the-card.md)'s secret chains. That has not been tried. A ratio of two scaled columns has no such cure.

**Test.** `test_no_scaler_on_the_card_before_a_function_of_one_column` in `test_fitted_closed.py`, which is expected to fail.
