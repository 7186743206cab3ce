# UO4. A go-on from before a new master key left a cluster that could not start

**Found by** an independent test of the operator's tools.

**How it showed.** The stores returned to disks from before `keys replace master-key`. `store go-on` and `fsck` exited 0, and every gateway and scheduler exited at its start.

**Cause.** Only `restore` put an old keyring under the present master key. `fsck` passed over a keyring that it could not open, as it must for a backup's.

**Fix.** A go-on ends with the same function as a restore, on both kinds of storage, and takes `--master-key`. Without the key that it needs it exits 1, and may be run again. `fsck --dir` fails if the running storage's keyring is not under the cluster's key.

**Test.** `TestAGoOnFromBeforeTheMasterKeyLeavesAClusterThatStarts`, in `test/storage`, and the [random histories](../../histories.md).

**Cost.** One more call in a go-on.
