# AC13. After one erasure, an operator can hide others' results of 0.1.0

**This bug is open.** An independent test of access found it, and it takes a dishonest operator.

**How it shows.** A proxy gave a living tenant's ten results the name of an erased one. The audit counted them as erased and exited 0, even with a checkpoint from before the erasure.

**Cause.** A leaf of 0.1.0 names its owner only inside its record, which an erasure destroys.

| Option | Why not |
|---|---|
| Fail the audit at any such segment | Every honest cluster that has erased a tenant of 0.1.0 would fail for good |
| Keep the records, to show their owners | They hold the erased tenant's IDs and scores |
| Log each leaf's owner at the migration | The operator writes that list, and can erase before anybody has checked it. Clusters that 0.2.0 migrated have none |

So the audit now says how many of the erased outcomes have only the operator's word for their owners. One that is made before any erasure verifies them all.

**Tests.** `TestAnAuditCountsTheErasedOutcomesWhoseOwnersItCannotCheck`. `TestAnErasureHidesNoOtherTenantsOldOutcome` is expected to fail.
