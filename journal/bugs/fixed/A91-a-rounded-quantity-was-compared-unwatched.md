# A91: a rounded quantity was compared with a float, and not watched

**How it showed.** An independent tester broke the fix for A72 with `Floor(sum) > limit`, where the limit is a float of the request. About 130 of 300 requests whose sum was nearly whole fell on the wrong side, with no mark.

**Cause.** To tell whether a rounded value is only a quantity, `prepare` followed it for as long as it was an integer. `Floor(sum) - limit` is none, so the comparison was not seen. The comparison's own margin is a quantile, which misses a rare error of a whole unit.

**Fix.** The value is followed all the way to the outputs. It is a quantity only if it is scaled, moved and added up, and reaches nothing that is watched. Once it is no integer it may also be multiplied by another value.

**Test.** `test_a_rounded_quantity_that_is_compared_with_a_float_is_reported`.

**Cost.** A rounded value that goes into any other function is watched again, as before A72's fix, and may mark many results: 44% in the test. `prepare` warns of that. Files must be prepared again.
