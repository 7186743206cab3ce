# VA1. A go-on erased a working tenant

An independent test of the fixes to access found this. No release had it.

**How it showed.** Under 0.2.0 a restore undid an erasure, and the tenant was added again through a gateway. After the upgrade, `store go-on` destroyed its key. So it did if the tenant had been added with `--dir` and then revoked.

**Cause.** [KN3's fix](KN3-a-restore-brought-an-erased-tenant-back.md) made a go-on obey the folder's list of erased tenants. [TO4's](TO4-a-move-destroyed-a-working-tenants-results.md) spared a tenant only while it had a working token that the folder knew of.

**Fix.** A go-on ignores the list, and gives back only the entries that the stores once had. A restore needs the list for the erasures of 0.2.0, so it checks it against the backup. The folder revoked every token that an erased tenant had, so any other token came later, whether or not it still works. A command that copies revocations to the folder first corrects the list by the same rule.

That left two cases, which a later review pointed out.

- **0.2.0 had also revoked the later token with `--dir`.** The backup then looks just like one of a tenant whose token was replaced, and which was erased afterwards. Only the time of the erasure tells them apart, and 0.2.0 kept that in `admin.log`. So a listed tenant with a token of its own in the backup is erased only if that log shows an erasure after the backup. Otherwise it stays revoked, and `restore` names it.
- **The backup was from before the tenant came back, and the bucket had its later results.** Such a bucket also has the later keyring, so that now decides, as in a go-on.

Neither applies to an erasure by this release, whose entry now goes into `cluster.json` at once. We did not let a store's old data decide in the same way, since that may be an old disk.

**Test.** `TestAGoOnErasesNoTenantThatWasAddedAgain`, `TestARevocationBringsNoUndoneErasureBack`, `TestAnErasureThatOnlyTheFolderHasDestroysNoLaterResults`, `TestARestoreErasesNoTenantWhoseErasureIsOlderThanTheBackup` and `TestTheFolderKeepsAnErasureForAGoOn`, in `internal/admin/access`. `TestARestoreLeavesAPresumedErasureToABucketWithLaterResults`, in `internal/storage/store/external`.

**Cost.** A restore reads the backup's ledger once more. An operator must repeat an erasure by 0.2.0 of a tenant that `tenant add` made, if `admin.log` is lost with every disk before any backup by this release. `restore` says so.
