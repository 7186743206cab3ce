# `store go-on` dropped a model whose only store fell silent for two seconds

**Who found it.** An independent review of the fix of S31.

**How it showed.** The one store that had a model's files took part in the round, and was then paused. The others dropped the files for good, and the command exited 0.

**Cause.** The stores did not know who had taken part, so one that missed a survey counted as left out.

**Fix.** The record of an incarnation lists the stores that were in its round. Nothing counts as lost until each of them has said that it lacks it.

**Test.** `TestGoingOnDoesNotGiveUpAModelOfAStoreThatFallsSilent` in `internal/storage/store/builtin/server`.

**Cost.** If such a store is gone for good, and a file is missing, the operator must go on again without it. The record and a round's request each have a new field.
