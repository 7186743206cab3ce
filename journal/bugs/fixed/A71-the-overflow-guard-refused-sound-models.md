# A71: the guard against overflow had sound models refused

**How it showed.** An independent tester broke the fix for A42. The difference of two int32 Unix times was refused for comparing integers beyond 2^24, which the model didn't do. So was `Where(a > 18, a - 18, 0)` of bytes, for overflowing.

**Cause.** The guard is itself a comparison, and was held to the rule for the model's own. It also applied to values that a `Where` drops.

**Fix.** A guard that can't be exact marks a result near the limit instead. A value that only reaches one branch of a `Where`, which tests the same operand, is guarded only where that branch is taken.

**What is left.** If the `Where` tests another operand, or something else reads the value too, a sample that overflows still has the model refused.

While testing this, its author found that an input of a type which no request can hold, such as uint32, ended `prepare` with a `KeyError`. It is now refused with its reason.

**Test.** `test_int32_inputs_beyond_float32s_integers_are_added_and_subtracted`, `test_an_overflow_in_a_branch_that_is_not_taken_does_no_harm` and `test_an_input_of_a_type_that_no_request_can_hold_is_refused`.

**Cost.** None.
