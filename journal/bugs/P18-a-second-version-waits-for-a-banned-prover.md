# P18: a second version waits for a banned prover

This bug is open. An independent check of the promises found it in the fix for C35.

**How it showed.** Only one prover of three could hold two versions, and it was banned. The second model had 81 of 81 requests refused, beside two honest provers that could have taken turns. None failed.

**Cause.** By reading, the room for versions counts banned provers too. So the version stays listed, is not admitted, and has no work that could be seen to be stuck.

**Fixes that failed.** None has been tried. Leaving banned provers out of `Catalog.room` may be enough.

**Test.** `TestASecondVersionDoesNotWaitForABannedProver` is expected to fail.
