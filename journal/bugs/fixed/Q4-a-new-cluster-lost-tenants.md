# Q4. A new cluster lost tenants

**How it showed.** `init --from` gave no token to a tenant that had been added with `--gateway`, or whose first token had been replaced by a named one. It said nothing.

**Cause.** It took the names from `cluster.json`, which since named tokens has only some of them.

**Fix.** It asks the old cluster's storage. If that does not answer in 15 s, it warns, and uses `cluster.json`.

**Test.** `TestOldMachinesAreAnotherServiceAfterARestoreIntoNewStores` now replaces a tenant's token first.
