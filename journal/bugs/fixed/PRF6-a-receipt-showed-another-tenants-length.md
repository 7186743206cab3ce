# PRF6. A receipt showed the length of another tenant's claim

**Found by** an independent test of 0.3.0's proofs.

**How it showed.** One tenant sent claims of one line, and another sent claims of 40, 6, 20 and 11. The first tenant's receipts said `length_class` 64, 8, 32 and 16.

**Cause.** A long batch took shorter requests of any tenant, to save their own batch or to fill its padding. A receipt names its batch's class.

**Fix.** A request moves only to a class in which one of its own tenant waits. A queue joins a longer one only if all of it may.

It was taken out once (834568ba), since a test of live notes that passed only by its seed failed with it. [That cause is mended](../../lanes-admission.md#live-notes).

**Test.** `TestNoTenantRidesInTheClassOfAnother`, which failed before.

**Cost.** More and smaller batches. In the simulator, with five tenants, 2.5 notes a second took 369 batches against 271, and cost 3.00 times their tokens against 2.97. At 0.3 and 15 a second the cost did not change. It has not been measured on real provers, or with many tenants.
