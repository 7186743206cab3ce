# A50: a request's rounding errors can pass the margin of a near tie

**How it showed.** The author of the fix for A41 attacked it. A model compares the sum of 400 inputs with 5. A request of 400 equal values falls on the wrong side, and is not marked.

**Cause.** The margin is measured on the samples, whose 400 rounding errors mostly cancel. Those of equal values add up.

**Fix.** Where a jump or an `ArgMax` is of a sum of inputs, or of functions of one input each, the margin is at least the sum of the greatest rounding errors of those.

**What is left.** Behind a hidden layer the margin is still only measured, and so is the share of the weights' rounding. A bound would be multiplied again by each layer, so that a deep model would mark every request.

**Test.** `test_a_request_whose_rounding_errors_add_up_is_reported_near_a_jump` and `test_inputs_whose_rounding_errors_add_up_are_reported_near_a_tie_of_classes`.
`test_hidden_values_whose_rounding_errors_add_up_are_reported_near_a_jump` is expected to fail.

**Cost.** A linear model of hundreds of inputs has a margin that is up to six times wider, and marks as many times more results. Files must be prepared again.
