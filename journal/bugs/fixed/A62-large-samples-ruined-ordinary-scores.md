# A62: a few large samples made a prepared model's ordinary scores wrong

**How it showed.** An independent tester prepared a linear payout on amounts of about 1,100, with 1% of the samples at 5 to 10 million. The median error on ordinary claims was over 130%, and the report gave 0.2%.

**Cause.** The large samples set the input's step, which was greater than an ordinary amount. They also dominated the report's RMS, so nothing was a miss and 12 bits seemed enough.

**Fix.** The report's `worst` (A61) also holds each column's median error to its median deviation. If 16 bits and split products still miss, an input with such a tail is read in parts: the bulk, and up to three bands beyond it, each with its own step and weights.

**What is left.** A hidden layer has one step for ordinary and large requests alike. Where that is too coarse, the report gives a miss and `prepare` warns. The median speaks only for the greater half of the samples, which was A51 and A70.

**Test.** `test_a_few_large_samples_leave_ordinary_scores_accurate`.

**Cost.** Such a model has up to eight times the weights in its first layer, and its card shows the limits of the parts, which are powers of two.
