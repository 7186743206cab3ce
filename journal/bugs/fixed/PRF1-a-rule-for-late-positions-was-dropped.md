# PRF1. A rule for late positions was dropped

**Found by** an independent test of the proofs.

**How it showed.** A model in floats masked its lines from 128 on. With `max_length=256` the file had lost the mask, and gave 50 for 1.

**Cause.** The file was written at the lengths 101 and 103, where the mask is uniform. The sweep took any constant that is a corner of the longest.

**Fix.** The second length is now over `max_length`, so its file has every position, and differs from the first if any is treated otherwise. A rule on the sweep's constants would have missed `Trilu`, which has none. Neither length is one of the model's constants, so a model with 101.0 is now taken. The ladder's requests go on with other samples' lines, and no longer repeat one.

**Test.** `test_a_rule_for_late_lines_is_refused` and `test_a_constant_may_be_a_length_at_which_the_file_is_written`. That failed before the fix.

**Cost.** A rule for late lines is refused even if the model then reads only the first.
