# A161: a few large sums hid the errors of all the others

This bug is partly fixed.

**How it showed.** An independent tester's random model took a power of a power. It gave −3.9 for −5 on an ordinary request, and its report gave an error of 0.3% and no miss.

**Cause.** No margin was at fault. Two samples had a hidden value of 4,225 and the others under 10, so its step was 1.3. The report measured a small minority of a last sum apart, but not a small majority, whose median error was just within the limit of 20%.

**Fix.** Where a few samples make a last sum 64 times its median size, the others are measured apart too, and held to 5%. That also chooses the precision.
The model above is still not accurate at any precision, and `prepare` now says so, as it does of any such model. Only an input can be read in parts, and a hidden value can't.

**What is left.** That is only a warning. The file is written all the same, and its results can be far off with no mark. We have not tried refusing such a model, since the report also calls some good ones not accurate (A97).

**Test.** `test_a_few_large_hidden_values_do_not_hide_the_errors_of_most_rows`. `test_the_results_of_a_model_that_is_not_accurate_are_reported` was expected to fail.

**Cost.** Such a model may get more bits.

**What ended it.** `prepare` now refuses a model that misses its tolerance, and writes no file. The test is `test_a_model_that_is_not_accurate_is_not_written`. See [Preparing in floats](../../prepare-in-floats.md).
