# PRF5. A word past the end was not marked

**Found by** an independent test of the proofs.

**How it showed.** A model looked up the word after a marker. For a note that ends in the marker, it got the word 0, with no mark.

**Cause.** Only the pick of an activation marked a place that the request lacks.

**Fix.** Both picks call `codes.marked_if_lacking`. Two more faults of the kind are now marked: an integer's division by 0, and an operand that is too great for the card's `Exp`.

**Test.** `test_a_word_past_the_end_is_marked`, `test_a_quotient_by_a_count_of_zero_is_marked` and `test_a_rate_that_is_too_great_for_the_card_is_marked`. That failed before the fix.

**Cost.** A lookup for each such step.
