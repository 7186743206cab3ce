# WS2. An old folder and an earlier backup brought a retired master key back

**Found by** an independent test of the fixes to the stores.

**How it showed.** The folder was copied with a backup, and the master key was then replaced. Both copies were put back, and `restore` exited 0. Every call got 503, and the retired key opened a new backup.

**Cause.** [UO2's fix](UO2-a-restore-used-a-retired-master-key.md) asked only the backup and the folder. The stores' old data knew of the retirement, and the restore carried that over.

**Fix.** By [WS1's rule](WS1-a-go-on-used-a-retired-master-key.md), a restore asks every copy that it can reach: the stores' old data, the bucket, the gateways' and schedulers' disks, and the user's own. It refuses before it changes anything.

**Test.** `TestAnOldFolderBringsNoRetiredMasterKeyBack`, in `test/storage`.

**Cost.** A restore waits up to 4 s for a silent store. If only another host knows of the retirement, the restore succeeds, and the gateways refuse to use the key until it is replaced again.

**The rest.** `status` and `/readyz` said meanwhile that the cluster was ready. They no longer do, and `status` names the command. `TestAClusterThatIsRestoredUnderARetiredMasterKeyIsNotReady` shows that.
