# KN3. A restore brought an erased tenant back

The docs admitted this, and an independent test of the known bugs showed it.

**How it showed.** After `tenant erase --gateway` and a restore, a new token read the erased results.

**Cause.** Only `cluster.json` remembered erasures, and only those made with `--dir`.

**Fix.** An erasure is an entry among the revocations, and outlasts whatever they do, in a new cluster too. Gateways refuse that tenant. A scheduler erases it again, with a notice in the log, so the audit passes with no further command. [restrictions.md](../../restrictions.md) has the options.

**Test.** `TestARestoreGivesNoAccessBack`, in `test/storage`, on both kinds of storage.

**Cost.** The restored storage has the tenant's key until a scheduler runs and the tenant's restored requests have ended. Until then an auditor can read its rows.
