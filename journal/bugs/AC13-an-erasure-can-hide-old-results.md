# AC13. After one erasure, an operator can hide others' results of 0.1.0

**This bug is open.** An independent test of access found it, and it takes a dishonest operator.

**How it shows.** A proxy gave a living tenant's ten results the name of an erased one. The audit counted them as erased and exited 0, even with a checkpoint from before the erasure.

**Cause.** A leaf of 0.1.0 names its owner only inside its record, which an erasure destroys.

| Option | Why not |
|---|---|
| Fail the audit at any such segment | Every honest cluster that has erased a tenant of 0.1.0 would fail for good |
| The same, unless the auditor adds a flag | Built in 0.3.1, and taken out. It fails the honest log and the false one alike, and breaks the promise that an honest cluster's audit passes whatever was erased |
| Keep the records, to show their owners | They hold the erased tenant's IDs and scores |
| Log each leaf's owner at the migration | The operator writes that list, and can erase before anybody has checked it. Clusters that 0.2.0 migrated have none |

**No check can tell the two cases apart.** Take two logs that differ only in one leaf, which is the erased tenant's in the first and a living tenant's in the second. In both the operator withholds its record, and says that it is the erased tenant's.
The auditor sees only a hash of a record with a secret nonce, which says nothing of its owner. The first log is honest and must pass, so the second passes too. Evidence would have to be made before the erasure, and 0.2.0 made none.
For later erasures it would take a zero-knowledge proof of each leaf's SHA-256, for which we have no circuit. But the living tenant can expose the cheat: an audit that is given its acceptances fails.

So the audit now says how many of the erased outcomes have only the operator's word for their owners. One that is made before any erasure verifies them all.

**Tests.** `TestAnAcceptanceExposesAHiddenOldOutcome` and `TestAnAuditCountsTheErasedOutcomesWhoseOwnersItCannotCheck`. `TestAnErasureHidesNoOtherTenantsOldOutcome` is expected to fail.
