# VC6: A gap still got the string of another column

**Who found it.** An independent test of the fixes to models.

**How it showed.** With one column fitted with blanks and another with NaN, 108 of 300 scores were wrong.

**Cause.** The readers of tables did not yet use each column's own gap.

**Fix.** See [RP1](RP1-a-null-was-scored-as-the-empty-category.md).

**Test.** `test_a_null_is_what_its_own_column_was_fitted_with`.

**Cost.** None.
