# A134: OneHotEncoder did not truncate a float

**How it showed.** An independent tester calibrated a `OneHotEncoder` of floats on whole numbers. ONNX Runtime takes 4.5 for the category 4. The prepared file took it for no category, and gave a wrong score with no mark. A double just below 3 was taken for 3.

**Cause.** The value was looked up as it stood, rounded to float32.

**Fix.** It is truncated first, in its own type. Categories of 2^24 or more are refused for floats, since a table's keys are float32.

**Test.** `test_a_category_of_floats_is_found_as_onnx_runtime_finds_it`.
