# OP4. A returning store kept segments that it had emptied

**Found by** an independent test of the operator's tools.

**How it showed.** A restore undid an expiry, and one store missed it. That store rejoined, and was called sound. Once the others had lost their disks in turn, restored results got 404.

**Cause.** A thinned segment keeps its hash, and every check went by the hash alone.

**Fix.** A store that enters an incarnation first sets aside the segments and stubs that lack something which the new keyring reads, and the twins of another migration, and empties its index. It votes once it has fetched them again. A fetch prefers the right form.
For stores that 0.2.0 has left so, the scrub notes such a segment, asks every peer for a fuller one, and gives the index its IDs back. `fsck` and `backup` fail on one. See [One keyring for each history](../../one-keyring.md).

**Test.** `TestAStoreThatMissedARestoreGetsBackWhatItHadDeleted`, `TestColdTier` with stubs, `TestTheTwinsOfAnotherMigrationAreSetAside` and `TestABackupOfEmptiedSegmentsFailsUntilTheyAreBack`.

**Cost.** Such a store reads its whole archive twice before it votes.
