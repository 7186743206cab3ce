# WEB6. Early refusals were missing from the table of tenants

**Found by** an independent test of the two pages.

**How it showed.** Neither malformed JSON nor a submission to a gateway with no lease was counted on the live page.

**Cause.** Only package intake counted, and those calls end before it.

**Fix.** A tenant's submitting call that ends with an error is counted once, unless intake has counted it. Prometheus's counters of submissions are as they were.

**Test.** `TestTheOperatorsPageCountsEachRefusedSubmissionOnce` failed before the fix.

**Cost.** A few small allocations for each submission. We did not measure them.
