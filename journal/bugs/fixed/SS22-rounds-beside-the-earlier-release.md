# SS22. Beside stores of 0.2.0, a pact or a go-on could lose data

**Found by** an independent review of the fixes of [ST1](ST1-a-store-voted-without-the-jobs-inputs.md) and [OP1](OP1-a-returning-store-brought-back-an-undone-keyring.md).

**How it showed.** In a pact with a store of 0.2.0, an upgraded store with an empty disk voted without the models. And a go-on that chose stores of 0.2.0 could make an upgraded one drop the only later keyring. We did not reproduce that loss.

**Cause.** Both fixes add a field to a round's calls, which 0.2.0 neither fills nor reads.

**Fix.** If a round names no files, a store goes by the state that it has copied. A go-on refuses while any of its stores runs 0.2.0. They have no quorum then, so to upgrade them stops nothing.

**Test.** `TestInAPactWithTheEarlierReleaseAStoreVotesOnlyWithTheModels` and `TestAGoOnRefusesAStoreOfTheEarlierRelease`.

**Cost.** None.

**What is left.** A store that is itself started with 0.2.0 still has both bugs. Start an empty or old disk only with the new release.
