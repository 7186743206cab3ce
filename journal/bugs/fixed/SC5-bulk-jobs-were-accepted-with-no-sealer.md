# SC5. Bulk jobs were accepted with no sealer

An independent test of the scheduler stopped the only sealer. Other work was answered busy, but a bulk job was accepted, and was late. A stalled version took bulk jobs too.

**Cause.** Bulk admission looked only at the version's price.

**Fix.** `Headroom.shut` decides for every class.

**Test.** `TestWithNoSealerABulkJobIsBusy` and `TestAHaltedVersionTakesNoBulkJobAndHoldsUpNoOther`.
