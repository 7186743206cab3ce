# A19. Python's outputs lost their rows

**How it showed.** For a model that ends in `Squeeze`, three claims of two values gave the shape (6,), so `scores[name][1]` was the first claim's second value.

**Cause.** `stack` joined the outputs along their first dimension, whatever that was.

**Fix.** An output whose first dimension is not 1 gets a new one.

**Test.** `test_each_claim_has_a_row_whatever_the_shape_of_its_output` in `python/tests/test_models.py`.

**Cost.** None.
