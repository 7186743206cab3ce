# L62: a factor was rounded to 0 while the samples had 0 for the other

**How it showed.** An independent tester prepared `5 * flag / (years + 1e-6) + 0.2 * years` on samples in which the flag was hardly ever set. A flagged claim was verified as 0.60 for 2.27, with no mark.

**Cause.** Samples of 0 years gave the reciprocal a step of 327, so every other reciprocal was 0. The product was right all the same wherever the flag was 0, and products were not watched.

**Fix.** `prepare` measures both factors of each product of two activations, place by place. If one is over 5% off in most samples, a result is marked once the other is three times as large as in any sample.
If that other is 0 in nine samples of ten, any other value is marked, since the report may have seen none. A product of two matrices is not watched in this way.

**Test.** `test_a_factor_that_rounding_has_lost_is_reported_once_the_other_is_not_zero`.

**Cost.** Such a product has up to four more watched tensors, and marks at most a tenth of the samples. Such files must be prepared again.
