# TXT7. The first sample decided an input's type

**Found by** an independent test of texts and claims' lines.

**How it showed.** With a whole amount in the first sample, the input became INT64, and 9.5 was cut to 9 in silence.

**Cause.** A module's inputs were typed by the first sample, and the others were cast.

**Fix.** All samples decide the type. For a file too, `lines.cast` refuses a sample that an integer type would change.

**Test.** `test_a_sample_that_its_type_would_change_is_refused`, and `test_all_samples_decide_an_inputs_type` in `make check-prepare`. That failed before the fix.

**Cost.** None.
