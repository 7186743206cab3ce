# TO4. A move destroyed a working tenant's results

An independent test of the operator's tools found this.

**How it showed.** A restore on each store's host undid an erasure, and `tenant add` took the name. A later move erased the tenant again, with its new results.

**Cause.** A restore obeyed the folder's list of erased tenants, and `tenant add` did not.

**Fix.** Such a restore [keeps the erasure](KN3-a-restore-brought-an-erased-tenant-back.md), and `tenant add` refuses any name on the list. Where 0.2.0 has already given such a name a token, the folder no longer counts it as erased. [VA1](VA1-a-go-on-erased-a-working-tenant.md) says how it learns of a token from a gateway.

**Test.** `TestAnErasureThatOnlyTheFolderHasDestroysNoLaterResults`, in `internal/admin/access`.

**Cost.** None.
