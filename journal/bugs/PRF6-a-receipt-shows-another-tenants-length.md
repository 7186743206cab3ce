# PRF6. A receipt shows the length of another tenant's claim

**Found by** an independent test of 0.3.0's proofs.

**How it shows.** One tenant sent claims of one line, and another sent claims of 40, 6, 20 and 11. The first tenant's receipts said `length_class` 64, 8, 32 and 16.

**Cause.** A long batch takes shorter requests of any tenant, to save their own batch or to fill its padding. A receipt names its batch's class.

**Tried.** The commit "scheduler: no request rides in the class of another tenant" lets a request move only to a class in which one of its own tenant waits. It cures the leak.
In the simulator, with five tenants, 2.5 notes a second took 369 batches against 271, and cost 3.00 times their tokens against 2.97. At 0.3 and 15 a second the cost did not change.

**Why it was taken out.** With it `TestLiveNotesGoBeforeAFloodOfFiles` fails on slow provers: the p99 is 16.0 s, against a limit of 12.5. That test passes only by its seed. Of seeds 1 to 12, five fail without the fix, and six with it.
Its cause is in admission ([KNO32](fixed/KNO32-the-first-tenant-paid-for-the-start.md)): files are accepted before the live work's average has risen, and live batches then wait behind those that fall due. We would not change the test's seed or limit.
**Put the fix back once that is mended.**

**Test.** `TestNoTenantRidesInTheClassOfAnother`, marked as expected to fail.
