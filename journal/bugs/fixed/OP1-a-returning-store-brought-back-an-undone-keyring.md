# OP1. A returning store brought back an undone keyring

**Found by** an independent test of the operator's tools.

**How it showed.** A store missed a restore, and returned. The results from after the restore then got 503 for good, though `status`, `fsck` and `backup` found nothing.

**Cause.** A restore forks the keyring, so a higher serial is no longer a descendant. The store kept its copy when it entered the new incarnation, and a background task gave any higher serial to the state. That keyring lacked the generation in which the new history wrote.

**Fix.** The task is gone. A round takes the latest keyring of the stores that count, and each chosen store gives it to the state before it answers. Every other store drops its own as it enters or joins. [One keyring for each history](../../one-keyring.md) has the options.
`fsck` now names segments whose generation the keyring lacks, if it can open that: with `--dir`, or if there is no master key.

**Test.** `TestAStoreThatMissedARestoreBringsBackNoKeyring`. `TestAStateThatIsBehindItsArchiveGetsTheKeyringBack` now also has a go-on in which the only store with the keyring is not chosen.
`TestNoDiskFromAnotherPointOfHistoryHarmsThePresent` mixes deletions, restores, go-ons and old disks at random. `TestFsckFindsASegmentWhoseKeyTheKeyringLacks`.

**Cost.** Stores refuse a `store go-on` from the program of 0.2.0, which would not carry the keyring.
