# TXT5. `prepare` spoiled its samples and refused the model

**Found by** an independent test of texts and claims' lines.

**How it showed.** ModernBERT, Mistral and PyTorch's own encoder were refused because "samples would be marked", though none would be.

**Cause.** `prepare` hid or cut the ends of some samples, took 1 for a token in every mask, and counted what followed against the samples.

**Fix.** Marks and refusals are judged on the samples alone, without their padding. Hidden and cut requests are made ones, which only look for unmarked differences. A mask's sense comes from the words under it. A decoder's request that is padded on the left is still marked, and the guide now says so.

**Test.** `test_no_model_is_refused_for_requests_that_prepare_has_made`, whose case of the second token passed before too. That failed before the fix.

**Cost.** None.
