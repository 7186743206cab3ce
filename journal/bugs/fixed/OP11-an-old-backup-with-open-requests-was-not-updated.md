# OP11. A backup with open requests could not be updated after the migration

**Found by** an independent test of the operator's tools.

**How it showed.** The update said that the cluster had gone on without something. It had lost nothing.

**Cause.** `Contents.Includes` looked for each open request's plain header in the later segments, whose twins have it hashed.

**Fix.** Each outcome of a twin accounts for one open request of its tenant and version. The command has no key, so it can't be more exact.

**Test.** `TestABackupWithOpenRequestsIsUpdatedAfterTheMigration`, which also requires a refusal if an outcome is lacking.

**Cost.** None.
