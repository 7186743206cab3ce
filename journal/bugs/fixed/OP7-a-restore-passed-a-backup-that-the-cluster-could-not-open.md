# OP7. A restore on each host passed a backup that the cluster could not open

An independent test of the operator's tools found this.

**How it showed.** The cluster got its first master key after the backup. Each host's restore exited 0, and every gateway then exited.

**Cause.** A store's host has no master key, and checked nothing.

**Fix.** `cluster.json` says when the key last changed. A host refuses an older backup until `restore --for-hosts` has put its keyring there, as in [OP13](OP13-a-restore-put-a-retired-master-key-back.md). Nodes could have taken over a keyring that is under no key, but an intruder in the storage could plant one.

**Test.** `TestABackupFromBeforeTheMasterKeyIsRestoredApart`, in `test/storage`.

**Cost.** One more step on several hosts. A host with no `cluster.json`, or a key that 0.2.0 changed, still can't tell, but the same step then mends the cluster.
