# RP1: A null was scored as the empty category

**Who found it.** An independent test that rebuilt situations from other projects' reports.

**How it showed.** A column was fitted with both blanks and nulls. All 100 nulls among 300 claims were scored as blanks, with no mark: 0.10 in place of 0.85.

**Cause.** A missing string became `"nan"` only if the model didn't know `""`. That rule was made for a CSV's empty cell, and Python had a copy.

**Fix.** `receipt.Gap` is the one rule, for each column, and the program tells Python its answer. A null is `"nan"` if the column knows that, unless an imputer takes empty strings. A gap is refused where it could be two categories: an empty cell of a CSV if the column has both, or a null if it has `""` and `"None"`, which may be an ordinary word.

**Test.** `test_a_null_is_what_its_own_column_was_fitted_with` and `test_a_null_that_could_be_two_categories_is_refused` in `test_categories.py`. In package `csvinput`, the case "a missing string" demanded the guess, and "a blank or a gap" now demands the refusal.

**Cost.** Such a row is now another request, so an ID that was sent with the old one conflicts.
