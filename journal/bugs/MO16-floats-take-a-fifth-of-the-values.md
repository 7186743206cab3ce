# MO16: Floats take a fifth of the values that were promised

**Who found it.** An independent test of models. **It is open.**

**How it showed.** A picture of 3 × 299 × 299 was refused, though the pages allowed 2^20 values.

**Cause.** The limit is of codes. A float takes four on the way in, and five on the way out.

**Fix.** None. The limit is part of the receipt's format, so every released verifier would reject a wider card. The stores' records and the gateway's bounds on memory rest on it too. `prepare` now refuses in terms of values, and the pages give the true limits.

**Test.** `test_a_picture_of_299_pixels_is_taken` is expected to fail.

**Cost.** None.
