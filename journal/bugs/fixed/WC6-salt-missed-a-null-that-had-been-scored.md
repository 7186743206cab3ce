# WC6: salt missed a null that had been scored

An independent test of the fixes to the clients found it.

**How it showed.** 0.2.0 had sent a null as the empty string, or read other IDs. `salt --receipt` did not find the claim.

**Cause.** It tried only today's reading.

**Fix.** It tries the empty string too, and leaves the ID to the salt.

**Test.** `TestASearchTriesEachReadingOfANull` and `TestAJobIsWhatWasAcceptedAndNotItsName/AClaimIsFoundBesideBadRows`.

**Cost.** None.
