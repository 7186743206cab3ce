# TC3. A version that fitted no prover was activated

An independent test of the core gave the prover less memory after a version was published. `model activate` exited 0, and every request was then answered busy.

**Cause.** The switch asked only whether the weights could be held, and not whether a task could.

**Fix.** It asks both. A switch that makes nothing worse is still allowed.

**Test.** `TestAVersionThatFitsNoProverIsNotActivated`.
