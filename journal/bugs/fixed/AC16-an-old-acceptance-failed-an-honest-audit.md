# AC16: an old acceptance failed an honest audit

An independent test of access found it.

**How it showed.** An audit that was given an erased tenant's acceptances, or expired ones, exited 1.

**Cause.** What could not be checked was counted as a problem.

**Fix.** They are counted apart, as erased outcomes are, and only if the log has a notice that is later than the acceptance. An erasure had excused a tenant's later acceptances too.

**Test.** `TestNoExpiryCanPassInSilence` and `TestAnErasureExcusesOnlyEarlierAcceptances`.

**Cost.** None.
