# WB6: the page hid canaries and retired versions

An independent test of the pages found it.

**How it showed.** A canary was shown as published. A retired version and a failing witness were not shown.

**Cause.** The page read only the active version.

**Fix.** It shows all three. No test has a witness.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
