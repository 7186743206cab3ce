# FXF8. A map of strings was refused before trees

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `make.map({...})` was refused, with the advice to pass the model to `prepare`.

**Cause.** Its table was written as weights that the card would show.

**Fix.** It is a function of a category, as an encoder's result is, so the splits test the category.

**Test.** `test_strings_are_mapped_or_made_categories_before_trees` in `test_fitted_closed.py`. Before the fix its own map was taken, so the refusal was seen only by hand, with a map that left some categories out.
