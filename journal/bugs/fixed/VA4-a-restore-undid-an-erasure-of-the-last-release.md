# VA4. A restore undid an erasure that 0.2.0 had made

An independent test of the fixes to access found this.

**How it showed.** A gateway of 0.2.0 erased a tenant. After the upgrade the stores' disks were lost, and an earlier backup was restored. The name could be added again, and read its erased result.

**Cause.** Such an erasure was in the keyring alone. [KN3's fix](KN3-a-restore-brought-an-erased-tenant-back.md) looked there only in a store's old data.

**Fix.** A scheduler gives the tokens an entry for each erasure in the keyring. From there it reaches the gateways' disks, and the folder at the next `backup`. That also mends an erasure that was interrupted before its entry. The key is gone by then, so no working tenant is touched.

**Test.** `TestAnErasureThatOnlyTheKeyringHasGetsItsEntry`, in `internal/storage/vault`.

**Cost.** A few writes after the upgrade. An upgraded scheduler must have run before the disks are lost.
