# A replaced store and its successor could both vote

**How it showed.** One store did not hear `store replace`. It and the old machine gave an ID one result, and the successor and the third store gave it another.

**Cause.** A node learned of a replacement only from the command's one call, and nothing made the successor wait for that.

**Fix.** Stores work together only while they agree on every store's generation: Raft's streams, a joiner's copy and a round all check it. A store tells any other that it finds behind, so none needs a restart. The first idea, to make the successor wait until a majority had been told, is not enough for five stores: a leader that had not been told could count the old machine and one follower that had. A generation now follows the clock, because an old copy of the operator's folder gave a second machine the same one. The command says that the old store is shut out only of the nodes that answered, and fails if one knows of a later replacement.

**Test.** `TestAStoreThatMissedAReplacementLearnsOfIt`, `TestRaftsStreamsNeedTheSameGenerations`, `TestADonorThatMissedAReplacementGivesTheSuccessorNoCopy` and `TestTwoCopiesOfTheOperatorsFolderMakeDifferentSuccessors` in `internal/storage/store/builtin/server`; `TestRoundsThatMustNotStart` in `recovery`. The recovery model has no second machine for a store.

**Cost.** A replacement reopens all of Raft's streams. Reports, pledges and streams carry the generations. A store's certificate may now tell a node of a replacement.
