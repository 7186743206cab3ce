# A47: a prepared normalization magnified the rounding of a flat row

**How it showed.** An independent review sent a `LayerNormalization` rows whose values differed a hundredth as much as the samples' did. The results were far off, with no warning.

**Cause.** The row is rounded to a step that suits the samples, and then divided by its own deviation, which may be a step or less.

**Fix.** A file can now watch a normalization. The proof has each row's divisor already, and sets the flag if that is under a given number of codes. `prepare` measures the error of the operand on the samples, and sets that number so that
an unmarked row's RMS error is within 5%. It is at least 6, and otherwise at most an eighth of a typical row's deviation, so that a model which is only just accurate doesn't mark every request. In such a model an unmarked row can have up to eight times a typical row's error.
`prepare` takes more bits if fewer would mark one of the samples.

**What is left.** Such a row is marked, and not right: that would take a step of its own for each row. A row that is exactly flat is marked too, though its result is right if the epsilon is positive, since its codes are those of a nearly flat one.

**Test.** `test_a_row_of_nearly_equal_values_is_normalized_rightly_or_reported`, `test_a_normalization_reports_just_the_rows_that_it_would_get_wrong` and `TestAWatchedNormalizationSetsTheFlagForARowThatHardlyDeviates`.

**Cost.** One lookup for each row, and one or two more runs of up to 256 samples in `prepare`. No transformer of the tests has a held-out sample marked for this, or more bits. Files must be prepared again, and an older program refuses the new ones.
