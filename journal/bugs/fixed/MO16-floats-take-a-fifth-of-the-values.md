# MO16: Floats take a fifth of the values that were promised

**Who found it.** An independent test of models.

**How it showed.** A picture of 3 × 299 × 299 was refused, though the pages allowed 2^20 values.

**Cause.** The limit was of codes. A float takes four on the way in, and five on the way out.

**Fix.** Inputs may have 4 MiB of codes. The limit is part of the card's format, so it waited for 0.3.0, whose receipts need new verifiers anyway. One commit of the stores already took 8 MiB, and the gateway already charged four bytes of codes for each value.
Outputs keep their 1 MiB, which is 209,715 floats, since every receipt and every segment holds them for good. The pages say so.

**Test.** `test_a_picture_of_299_pixels_is_taken`.

**Cost.** None for other models.
