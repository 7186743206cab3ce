# C8: two provers in league had the honest ones banned

An independent review of 09d26a3 found this bug.

**How it showed.** In the simulator, two provers of five made the same commitments, which verified and were not the honest ones. Each honest prover was banned three or four
times in ten minutes, 18,944 of 197,851 accepted requests failed, and 58,529 were late.

**Cause.** A commitment that two provers had made was believed. It was never redone, and whoever contradicted it was blamed. A forward pass that two had run was believed too.

**Fix.** No vote blames anyone. The scheduler runs the disputed batch itself, commits to the tensor, and blames whoever contradicts that. Two provers' agreement now only decides which
leaf is redone first, and for three tries at most. The batch does not wait for the scheduler.

**Fixes that failed.** The first commitment was the provers' own, which takes 14 bytes for each value, so a gateway could not make it for the largest batches. Redoing the leaves in turn, with nobody banned, did not
make up for that: 82,199 requests failed. `whir.RootAlone` now makes the root a sixteenth at a time, in about 1.5 bytes for each value. At first the scheduler skipped the tensors that did not fit in 256 MiB, alone or beside the others, and so the bug remained for huge boundaries.
Now it runs the batch once for each group that fits, and uses no class that has a boundary which would not fit alone. A model with no other class can't be published.

**Test.** `TestTwoProversCannotGetAnHonestOneBanned` now also demands that the results are on time. `TestCommitLinkIsWhatEveryLeafCommitsTo`, `TestRootAloneIsTheCommitment` and
`TestTheSchedulerConvictsTheProverOfAFalseSlice` show that the scheduler's commitment is the honest one. For huge boundaries there are `TestTheSchedulerCommitsToEveryDisputedTensorHoweverFewFitAtOnce`,
`TestNoBatchIsCutWhoseBoundariesTheSchedulerCannotCheck` and `TestALeagueMakesNothingLateWhenTheBoundariesAreHuge`. The last had simulated a scheduler that skips tensors, and now one that runs the batch for each.

**Cost.** A false slice costs the scheduler's gateway an import, a forward pass of the batch and a commitment, where it cost nothing. A liar is banned some seconds later than before. A model with very wide boundaries gets smaller batches. The 60M model needs 46 MiB at most, and keeps all its classes.
