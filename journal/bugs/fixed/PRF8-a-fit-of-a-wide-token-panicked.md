# PRF8. A fit of a wide token panicked

**Found by** an independent test of the proofs.

**How it showed.** A `Fit` of 70,000 values ended in an internal error.

**Cause.** The importer made a list from the result of a fit that had failed.

**Fix.** It returns the error first.

**Test.** `TestWhatCouldOverflowOrDependOnTheClassIsRefused`. That failed before the fix.

**Cost.** None.
