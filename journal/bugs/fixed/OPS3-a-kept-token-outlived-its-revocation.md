# OPS3. A kept token outlived its revocation

**Found by** an independent test of 0.3.0's tools for operators.

**How it showed.** After `restore --keep-tokens`, `token revoke NAME` exited 0, and the tenant's token still worked.

**Cause.** The restore called the kept token `NAME.kept`, and gave its name to a new one.

**Fix.** A kept first token answers to both names, wherever a revocation's subject is matched. So the clusters that 0.3.0 restored are mended too.
We did not drop the second name, since it is the only way to end the old token once the tenant has the new one. `restore` now says so.

**Test.** `TestARevokedTokenIsKeptByNoLaterCluster`, which failed before on both kinds of storage.

**Cost.** `token revoke NAME` ends both tokens.
