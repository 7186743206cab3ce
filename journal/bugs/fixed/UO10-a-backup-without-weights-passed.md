# UO10. A backup that lacked a version's weights passed every check

An independent test of the operator's tools found it.

**How it showed.** The bucket lost the weights of a version that had an accepted request. An update of the backup said that the cluster had gone on without something. A new backup, its `fsck`, `restore` and the restored stores' `fsck` all exited 0, and the request stayed pending.

**Cause.** A backup took the files that it found for those that were needed, and looked only for cards. On the built-in stores `fsck` did too, so it also passed over the files that a go-on had given up.

**Fix.** `modelfile.Lacking` compares any list of files with the catalog. A backup uses it, and so does `fsck` of a backup, of a stopped store and of running stores. Each names the version, and says to publish it again or retire it. The backup is still written, and can be restored, since its results are whole. A prover that finds no weights says so, where it blamed the manifest.

**Left.** `model activate` takes such a version. `status` then reports the loss.

**Test.** `TestABackupFailsWithoutAVersionsWeights`, and `TestHealthNamesAnActiveModelThatLacksAFile` for the built-in stores.

**Cost.** `backup` exits 1 until each such version is mended or retired. That includes one whose retirement an old database has lost.
