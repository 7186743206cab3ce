# TXT6. The guide's perplexity was refused

**Found by** an independent test of texts and claims' lines.

**How it showed.** The guide's expression for a perplexity was refused: it "has no row for each request".

**Cause.** `forward` was called once, with all the samples.

**Fix.** It is called for each sample if a batch fails, or doesn't give a row for each.

**Test.** `test_a_module_may_be_written_for_one_request`, in `make check-prepare`. That failed before the fix.

**Cost.** None.
