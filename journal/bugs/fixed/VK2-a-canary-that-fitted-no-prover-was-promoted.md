# VK2. A canary that fitted no prover was promoted

An independent test of [TC3](TC3-a-version-that-fitted-no-prover-was-activated.md)'s fix shrank the prover while the large version was a canary. It could still be activated for all.

**Cause.** The check counted the active versions that are too large, and a promotion adds none.

**Fix.** It looks at the version that is being activated. One that is too large may only replace others that are.

**Test.** `TestAVersionThatFitsNoProverIsNotActivated`.
