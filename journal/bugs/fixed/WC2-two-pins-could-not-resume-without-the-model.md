# WC2: two pins could not resume without the model

An independent test of the fixes to the clients found it.

**How it showed.** The second of two pins was active, and the tenant lost the model. The same command said that this version was not pinned.

**Cause.** UL11's fix kept only the first version's card.

**Fix.** The folder also records which versions were alike.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/TheTenantLosesTheModel`.

**Cost.** None.
