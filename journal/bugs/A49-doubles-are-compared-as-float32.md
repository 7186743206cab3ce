# A49: a prepared model compares a double as a float32

**How it showed.** The author of the fix for A41 left this part of it open. `x > 0.5` is false for the double 0.5 + 10^-12, with no warning.

**Cause.** The prepared file casts a double to float32 before anything else, and its constants are float32 too.

**Why it is open.** Two doubles of different inputs are marked near a tie, as other computed values are. For one input and a constant, the card sees only the float32. A guard on that would mark every request that equals the constant, such as each 0 in `x > 0`.
An exact answer needs the importer to take arithmetic on doubles into the card. That has not been tried.

**Test.** `test_doubles_that_float32_cannot_tell_apart_are_compared_rightly_or_reported` is expected to fail.
