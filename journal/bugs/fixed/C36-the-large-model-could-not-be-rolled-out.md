# C36: with the documented memory, the 60M model could not be rolled out

An independent tester found this bug in the fix for K17.

**How it showed.** On a prover of 3 or 4 GiB, publishing the next version failed under a light load, or had the active one refused for 25 s.

**Cause.** The fix left two versions only what the largest tasks leave. In the default cuts a version takes 645 MiB, and not the 550 of the test.

**Fix.** Two versions may have all that a task of 1 GiB leaves. The refusal says what the two need.

**Test.** `TestOnlyAProverWithRoomOffersToHoldTwoLargeVersions`.

**Cost.** On 3 or 4 GiB, two such versions and the largest tasks together can pass the limit, as they could before. That is what is left of K17.
