# OPS2. The follower deleted packs that restored stores needed

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was restored in place, and `backup --follow` went on. One tenant was erased. A lock later, another tenant's old results got 503 for good.

**Cause.** A restored stub names one version of a pack. The erasure wrote a new version, and the sweep deleted the old.

**Fix.** A store whose version is gone lists that hundred's packs, and takes the fullest copy of each segment, by its hash. It copies back no version that lacks rows which its own keyring can read, but serves that version's other rows. Keeping the old packs for the stores would have broken the promise that an erasure leaves the bucket.

**Test.** `serves on after its packs are swept`, in `TestALockedBackup`.

**Cost.** The restored stores' keys must also list versions. If another cluster goes on updating the backup, what that one erases or expires still leaves the bucket, and `status` names the loss.
