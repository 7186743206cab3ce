# YO2. A move without the old folder undid an erasure

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant was added, backed up and erased. After `init --from` the old folder was renamed, and `restore --accept-loss` brought the tenant's results back.

**Cause.** The new folder got the list of erased tenants, but not the entries that [tell a final erasure from a doubtful one](VA1-a-go-on-erased-a-working-tenant.md). The restore looked for those in the old folder.

**Fix.** `init --from` copies them.

**Test.** `TestAMoveKeepsAnErasureThoughTheOldFolderIsGone`.

**Cost.** None. An erasure by 0.2.0 has no such entry, so `restore` still needs the old folder to date it, and otherwise names the tenant as one to erase again.
