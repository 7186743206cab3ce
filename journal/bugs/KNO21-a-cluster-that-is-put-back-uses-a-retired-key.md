# KNO21. A cluster that is put back uses a retired master key

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** Its folder and all its disks go back to before `keys replace master-key`, and it is started with no go-on. It then serves under the retired key, and `status` does not say so.

**Cause.** Only the user's copy of the restrictions knows of the retirement, and no node reads that.

**What would cure it.** Have the commands compare the cluster's key with that copy. A node can't know without some memory outside the cluster.

**Test.** `TestAClusterThatIsPutBackPastAMasterKeySaysSo` is marked as expected to fail.
