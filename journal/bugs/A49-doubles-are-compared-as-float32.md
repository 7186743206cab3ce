# A49: a prepared model compares a double as a float32

**How it showed.** The author of the fix for A41 left this part of it open. `x > 0.5` is false for the double 0.5 + 10^-12, with no warning.

**Cause.** The prepared file casts a double to float32 before anything else, and its constants are float32 too.

**Fix.** A `Scaler` takes the constant's nearest float32 off the double, which the card does before it rounds. What remains is small near a tie, so float32 holds it, and it is compared with the rest of the constant.

**What is left.** That is exact to 2^-48 of the constant, or to 10^-45 if it is 0. A double that the card first computes on, floors or rounds is still taken for a float32. An exact answer there needs the importer to take all arithmetic on doubles into the card, which has not been built.
A guard on the float32 would mark every request that ties exactly, such as each whole number in `Floor(x)`.

**Test.** `test_doubles_that_float32_cannot_tell_apart_are_compared_rightly_or_reported` and `test_doubles_are_compared_with_constants_exactly`. `test_a_double_just_below_a_whole_number_is_floored_rightly_or_reported` is expected to fail.

**Cost.** A few more stages in the card. Files must be prepared again.
