# TL6: A rounded NaN passed ArgMax

**Who found it.** An independent test of the clients.

**How it showed.** `ArgMax(Round(x))` of 10, 900, NaN and 5 verified as place 3, with no mark.

**Cause.** The guard was left out for whole numbers, and a rounded float counts as one.

**Fix.** One function says whether a value may be NaN, and looks through roundings. The guards of `ArgMax`, `Clip` and the maxima use it.

**Test.** `test_a_nan_that_was_rounded_is_still_one` in `test_misreadings.py`.

**Cost.** None.
