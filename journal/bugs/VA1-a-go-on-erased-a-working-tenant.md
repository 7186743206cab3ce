# VA1. A go-on erased a working tenant

An independent test of the fixes to access found this. No release had it.

**How it showed.** Under 0.2.0 a restore undid an erasure, and the tenant was added again through a gateway. After the upgrade, `store go-on` destroyed its key. So it did if the tenant had been added with `--dir` and then revoked.

**Cause.** [KN3's fix](KN3-a-restore-brought-an-erased-tenant-back.md) made a go-on obey the folder's list of erased tenants. [TO4's](TO4-a-move-destroyed-a-working-tenants-results.md) spared a tenant only while it had a working token that the folder knew of.

**Fix.** A go-on ignores the list, and gives back only the entries that the stores once had. A restore needs the list for the erasures of 0.2.0, so it checks it against the backup. The folder revoked every token that an erased tenant had, so any other token came later, whether or not it still works. A command that copies revocations to the folder first corrects the list by the same rule.

**Test.** `TestAGoOnErasesNoTenantThatWasAddedAgain`, `TestARevocationBringsNoUndoneErasureBack` and `TestAnErasureThatOnlyTheFolderHasDestroysNoLaterResults`, in `internal/access`.

**Cost.** A restore reads the backup's ledger once more. If 0.2.0 also revoked the later token with `--dir`, nothing tells it from the earlier ones. A restore then erases that tenant, as 0.2.0's did.
