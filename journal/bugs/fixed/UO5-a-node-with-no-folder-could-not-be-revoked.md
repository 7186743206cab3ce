# UO5. A node whose folder the operator lacked could not be revoked

An independent test of the operator's tools found this.

**How it showed.** A scheduler was added after the last copy of the cluster's folder. After a restore from that copy, nothing expired for want of word from it, and `scheduler revoke` exited 1.

**Cause.** Only a node's folder told its name from a misspelt one.

**Fix.** `cluster.json` or the stores' roster will do too.

**Test.** `TestANodeWithNoFolderHereCanBeRevoked`, in `internal/admin/access`.

**Cost.** None.
