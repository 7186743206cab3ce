# CL13: silent gateways made submit drop a pin

An independent test of the clients found it.

**How it showed.** With three of four gateways paused, `submit` said that the active version was not listed.

**Cause.** A card that did not come in ten seconds was taken to be unpublished. That limit was there because a 404 for a card waited for the gateways that were down.

**Fix.** `Card` returns a 404 once the gateways that are up have given it, so the limit is gone, from the check of a job's lines too. Any pin may be the one that is not yet published.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/ThePinnedVersionsCards`.

**Cost.** None.
