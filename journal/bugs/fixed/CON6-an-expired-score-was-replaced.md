# CON6. A score left the results after it had expired

**Found by** an independent test of the clients, in stage 1.

**How it showed.** With no receipts and no log key, the same command after an expiry and a switch replaced all 20 scores with the other version's, and exited 0.

**Cause.** A line could give way to any line with the same request's fingerprint, so that a damaged one can be mended.

**Fix.** That line must have the same version or the same outputs too. Demanding the version alone failed the test of a damaged folder.

**Test.** `TestWithNoKeyAnotherVersionStillReplacesNoScore`.

**Cost.** None.
