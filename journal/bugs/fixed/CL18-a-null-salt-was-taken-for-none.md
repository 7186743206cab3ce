# CL18: a null salt was taken for none

An independent test of the clients found it.

**How it showed.** `"salt": null` got 200, and the receipt confirmed a guess of its claim.

**Cause.** Package json ignores a null.

**Fix.** The scan of a request refuses a null in any field that is used. Verifiers still take one, since such files have been scored.

**Test.** `TestANullIsRefusedUnlessItWasScored`.

**Cost.** None.
