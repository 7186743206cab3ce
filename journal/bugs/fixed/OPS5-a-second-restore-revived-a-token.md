# OPS5. A second restore revived a kept token

**Found by** an independent test of 0.3.0's tools for operators.

**How it showed.** A's backup was restored into B, a tenant was revoked in B, and the backup was restored again into C, from B's folder. The revoked token worked.

**Cause.** A restore read the old folder's revocations only if that folder was the backup's own, and only if it still existed.

**Fix.** `init --from` copies the revocations of the old cluster, and of all before it, into the new folder. A restore applies those from the backup's cluster on, and whatever the old folder has gained since.
A revocation's note counts too, so a cluster in between that kept no tokens still ends them.

**Test.** `TestARevokedTokenIsKeptByNoLaterCluster`, over four clusters. It failed before on both kinds of storage.

**Cost.** cluster.json grows by about 80 bytes for each earlier revocation.
