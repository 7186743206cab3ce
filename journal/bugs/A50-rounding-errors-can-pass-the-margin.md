# A50: a request's rounding errors can pass the margin of a near tie

**How it showed.** The author of the fix for A41 attacked it. A model compares the sum of 400 inputs with 5. A request of 400 equal values falls on the wrong side, and is not marked.

**Cause.** The margin is measured on the samples, whose 400 rounding errors mostly cancel. Those of equal values add up.

**Why it is open.** The measured margin is the attempt that was made. A true bound is the sum of all the errors' sizes: six times wider here, and multiplied again by each further layer, so that a deep model would mark every request. It has not been built.

**Test.** `test_a_request_whose_rounding_errors_add_up_is_reported_near_a_jump` is expected to fail.
