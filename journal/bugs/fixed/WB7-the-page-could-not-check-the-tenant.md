# WB7: the page could not check the tenant

An independent test of the pages found it.

**How it showed.** Another tenant's receipt for the same request was green.

**Cause.** The page had nothing like `verify --tenant`.

**Fix.** It has a field for that.

**Test.** `TestUsers/VerifierPageSaysWhatIsSo`.

**Cost.** None.
