# S87. A softmax of very wide scores was refused as masked

This bug was noticed while another was being fixed.

**How it showed.** `prepare` refused an inner softmax whose scores spanned tens of thousands, and said that it had a mask. It had none.

**Cause.** A mask that is not recognized shows only as such a span, and the message named that one cause.

**Fix.** The message gives the span, and both remedies. The model is still refused.

**Test.** `test_a_softmax_of_very_wide_scores_is_refused_for_that`, in `python/tests/test_prepare.py`.

**Cost.** None.
