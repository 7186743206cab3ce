# TXT11. A greater `max_length` could not be rolled out

**Found by** an independent test of inputs that vary in length.

**How it showed.** With both versions pinned, claims that both take were refused.

**Cause.** Two versions counted as alike only with the same greatest length.

**Fix.** The length is left out, and a list may be as long as any pinned version takes.

**Test.** `TestAListMayBeAsLongAsAnyVersionTakes`, `TestVersionsThatDifferOnlyInLengthReadATableAlike` and `test_claims_go_only_to_the_versions_that_read_them_alike`.

**Cost.** None.
