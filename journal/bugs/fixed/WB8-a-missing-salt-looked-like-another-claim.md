# WB8: a missing salt looked like another claim

An independent test of the pages found it.

**How it showed.** The line that was submitted was rejected as another claim's, and a CSV file took the receipt's place.

**Cause.** The page did not know of salts or tables.

**Fix.** It says that the file has no salt, or is not one request, and names `sliceproof salt`.

**Test.** `TestUsers/VerifierPageSaysWhatIsSo`.

**Cost.** None.
