# UO11. A restore into a new cluster undid an erasure and a private list

An independent test of the operator's tools found this.

**How it showed.** After a backup, a tenant was erased and a model made private, through a gateway. The backup was restored into a cluster from `init --from`. Any tenant could then use the model, and the erased tenant's receipt could be read.

**Cause.** Both commands took the old cluster's restrictions from its `cluster.json` alone.

**Fix.** Both read every copy that they can reach: the old storage, even with no quorum or no database, the nodes' disks on this machine, and the user's own copy ([KN4](../KN4-a-restore-revived-a-revoked-token.md)).

**Test.** `TestANewClusterInheritsWhatAnyStoreHasTakenAway`, in `internal/admin/access`.

**Cost.** Each waits up to 4 s more for old storage that does not answer.
