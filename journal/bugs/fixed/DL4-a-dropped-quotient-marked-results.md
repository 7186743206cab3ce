# DL4. A dropped quotient marked a quarter of the results

**Found by** an independent test of the clients.

**How it showed.** `Where(count > 0, amount / count, 0)` before a network, with `bits="auto"`, marked 106 of 400 claims.

**Cause.** 1 / 0 was quantized, and so saturated, before `Where` dropped it. The rule against many marks counted only those of jumps.

**Fix.** A test of the divisor is applied to its reciprocal too. And a small model that marks over 0.8% of its own calibration samples, for any reason, is kept in floats.

**Test.** `test_a_quotient_that_is_dropped_marks_nothing` and `test_a_small_model_that_marks_its_own_samples_is_kept_in_floats`.

**Cost.** More small models stay in floats. A large one with a function between the quotient and its `Where` still marks those requests, and `prepare` warns of that.
