# WC5: A confident classifier was refused

**Who found it.** An independent test of the fixes to models. No release had it.

**How it showed.** `bits="auto"` refused an `ArgMax` of sigmoids, with a message about integers.

**Cause.** KN6's new guard of saturated sigmoids counted as a limit, which no sample may pass.

**Fix.** A guard of a tie only marks, and stays in the file if a sample breaks it.

**Test.** `test_samples_whose_sigmoids_have_saturated_are_no_reason_to_refuse`.

**Cost.** None.
