# MS5: A class that the order of a sum decides was not marked

**Who found it.** An independent review, which saw that two tests had been moved away from their ties.

**How it showed.** In floats, a class or a comparison within 10^-7 of a tie could differ from ONNX Runtime's. 0.1.0 marked those.

**Cause.** A product of matrices ended the bounds of `ties.py`.

**Fix.** The last layer gets bounds of its own, which grow with the root of its length. Proven bounds, or bounds that pass through every layer, would mark ordinary requests, so neither was built. Round weights get none, since a scorecard's ties are exact. Nor does the rounding of a large number, where a cent is about one unit of the last place.

**Test.** `test_a_computed_float_is_reported_near_a_jump` and `test_a_class_is_reported_if_it_nearly_ties` go onto the ties again.

**Cost.** Three float operations for each input of a classifier's last layer, and some thirty for each class.
