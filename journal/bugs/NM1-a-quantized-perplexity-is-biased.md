# NM1: A quantized perplexity is biased

**Who found it.** `make check-trained`, on 32 rows of each sort. **It is open.**

**How it showed.** GPT-2's perplexity was 0.32% and 0.24% too low, where the check allows 0.2%. Its error is 0.3 to 0.4% of its spread, within the tolerance.

**Cause.** Not traced. Release 0.2.0 gives the same figures for this export, though its guide had +0.09%.

**Fix.** None. The guide has the new figures.

**Test.** `make check-trained` fails on it.

**Cost.** None.
