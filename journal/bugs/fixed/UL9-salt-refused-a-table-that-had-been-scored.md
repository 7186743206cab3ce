# UL9: salt refused a table that had been scored

A second independent test of the clients found it.

**How it showed.** 0.2.0 had scored a table whose title is now refused. `salt --receipt` could no longer find its claims.

**Cause.** The search applied the checks for sending, though the input commitment decides.

**Fix.** It passes over what would be refused.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/AClaimIsFoundBesideBadRows`.

**Cost.** None.
