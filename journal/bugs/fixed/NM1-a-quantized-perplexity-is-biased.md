# NM1: A quantized perplexity was biased

**Who found it.** `make check-trained`, on 32 rows of each sort.

**How it showed.** GPT-2's perplexity was 0.32% and 0.24% too low, where the check allows 0.2%. Release 0.2.0 gave the same figures.

**Cause.** The product was wrong, and the check right. In logits − greatest − log(total), only the first gain is a whole number of the sum's units, and that was the logarithm's. The logits are too many to get two digits, so their gain was 1.0002. That is 0.003 of a logit of 15, in every request.
We first suspected the rounding of small exponentials. On GPT-2's own logits that came to 0.01%.

**Fix.** Where products are split, the largest operand's gain is the exact one. The small ones get two digits, as they did.

**Test.** `test_nor_have_log_likelihoods`. On the same 32 rows of each sort, the perplexity is now 0.04% low and 0.02% high. The guide's other models were not measured again.

**Cost.** None that the estimate shows.
