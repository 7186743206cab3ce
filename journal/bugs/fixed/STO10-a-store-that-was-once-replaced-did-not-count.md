# STO10. A store that was once replaced did not count after a full stop

**Found by** an independent test of the stores.

**How it showed.** Three stores of four answered after a full stop, one with an empty disk, and waited. They went on only if that store had never been replaced.

**Cause.** A successor that has never voted must not make up a majority. Only the other stores' processes knew that it had voted, so after a full stop every empty successor was new again.

**Fix.** The Barrier that a store commits before it answers has its generation, and the state keeps the latest of each store. A store reports that along with what its process has seen.

**Test.** `TestASuccessorThatHasVotedCountsAfterAFullStop` failed before the fix.

**Cost.** None. A successor from before the upgrade is recorded at its first start after it.
