# O1. `backup` deleted the last copies that an interrupted backup had left

An independent tester found this bug.

**How it showed.** An update of a backup copied three segments, and was killed before its manifest. The stores' disks were lost, and the cluster was restored from that folder, with no word of the three. The next `backup` deleted them, and exited 0.

**Cause.** With a manifest in the folder, `backup` compared the cluster only with that, and took all else for litter.

**Fix.** The cluster must hold everything sound that the update would delete or replace: the folder's last sound segment, and each state that an interrupted update has left, with its open requests and revocations. Otherwise `backup` refuses the folder. `restore` warns of segments beyond the manifest.

An independent tester got past the first fix with an update that was killed when its state was whole, but not yet named (O25). Such a state now counts too.

**Test.** `TestABackupKeepsWhatAnInterruptedUpdateLeft`, in `internal/storage/store/builtin/server`.

**Cost.** After a restore from such a folder, backups need a new one. The checker used to write over it, and now sets it aside, as an operator would, once `backup` has refused it. The segments can be audited, but are not restored.
