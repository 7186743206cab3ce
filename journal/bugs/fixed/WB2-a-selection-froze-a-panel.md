# WB2: a selection froze a panel

An independent test of the pages found it.

**How it showed.** With the word ready selected, it stayed green after every prover was killed.

**Cause.** A panel with a selection was not redrawn.

**Fix.** The page replaces only the elements that have changed, so a selection lasts just as long as its text is true.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
