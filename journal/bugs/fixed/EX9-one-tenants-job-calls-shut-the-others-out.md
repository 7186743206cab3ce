# EX9. One tenant's calls about jobs shut the others out

An independent test of external storage found it.

**How it showed.** Beside 1,500 cancellations in progress, a light tenant had up to 24 of 30 requests refused.

**Cause.** A transaction takes only one call that reads and then writes, and took the oldest. Each cancellation, piece and group of acceptances is such a call.

**Fix.** The tenants take turns, and the calls that are no one tenant's get every other turn. All 30 were then accepted.

**Test.** `TestOneTenantsCallsAboutJobsHoldUpNobodyElse`.

**Cost.** None.
