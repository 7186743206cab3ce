# WB4: the page said none for unknown

An independent test of the pages found it.

**How it showed.** With no scheduler it said that no request was open, and with no stores that no model was published.

**Cause.** An empty list was taken for an answer.

**Fix.** Both say that it is unknown, and why.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
