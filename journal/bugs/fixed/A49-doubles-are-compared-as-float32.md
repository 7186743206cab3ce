# A49: a prepared model took a double for a float32

**How it showed.** The author of the fix for A41 left this part of it open. `x > 0.5` was false for the double 0.5 + 10^-12, and `Floor(x)` was 3 for 3 − 10^-12, with no warning.

**Cause.** The prepared file cast a double to float32 before anything else, and its constants were float32 too.

**Fixes that failed.** A `Scaler` took the constant off the double before it was compared. That covered only an input itself, as [A95](A95-joined-doubles-are-compared-as-float32.md) showed, and no `Floor`. A guard on the float32 would mark every request that ties exactly, such as each whole number in `Floor(x)`.

**Fix.** What the model computes on one input in doubles, the card computes in doubles. Its stages could do that already, for trees, so no format changes. The importer now takes such arithmetic on an input, and `prepare` notes each node's type and writes it so.
Integers of 32 and 64 bits go the same way, which fixes [A110](A110-wide-integers-were-shifted-in-float32.md).

A value of several inputs is rounded, and watched near a jump, as before. The proof's tables are in float32, so `prepare` also computes each one that jumps in doubles, and refuses the model if the two differ.

The card's `Exp`, `Log` and `Pow` of doubles can be a few parts in 10^12 from another library's. At first that gave 1 for `Floor(Pow(4, 0.5))`, so a jump of such a value is now watched ([A135](A135-a-jump-after-a-logarithm-marked-half-the-results.md) says how, and the test is `test_a_power_or_a_logarithm_of_doubles_is_reported_near_a_jump`).
The random models also found that the importer raised a double to a power before rounding it, where the graph had cast it to float32. It now rounds first, which changes the card of any file with a `Pow` of an input.

**Test.** `test_doubles_that_float32_cannot_tell_apart_are_compared_rightly_or_reported`, `test_doubles_are_compared_with_constants_exactly`, `test_a_double_just_below_a_whole_number_is_floored_rightly_or_reported`, `test_an_input_of_doubles_is_computed_on_exactly` and the importer's `TestAnInputIsComputedOnInDoubles`.
`python/tests/random_models.py` draws small graphs, and requests near their jumps. Before this fix 15 of 301 were wrong in silence, all through doubles. `test_random_models_of_integers_are_right_or_marked_or_refused` runs 60 of them.

**Cost.** A stage or two more in the card. Files must be prepared again.
