# P18: a second version waited for a banned prover

An independent check of the promises found this bug in the fix for C35.

**How it showed.** Only one prover of three could hold two versions, and it was banned. The second model had 81 of 81 requests refused, beside two honest provers that could have taken turns. None failed.

**Cause.** The room for versions counted banned provers too. So the version stayed listed, was not admitted, and had no work that could be seen to be stuck. A prover that never loaded it had the same effect.

**Fix.** Banned provers are left out of `Catalog.room`, unless all are banned. And a listed version that is still asked for after a deadline, and at least a minute, with no prover is treated like one whose work is stuck.

**Test.** `TestASecondVersionDoesNotWaitForABannedProver` and `TestASecondVersionDoesNotWaitForAProverThatNeverLoadsIt`.

**Cost.** The versions take turns meanwhile, so the first is refused for a part of the time too. On real processes the two had 0 and 45 of 46 refused before, and 30 and 23 after.
