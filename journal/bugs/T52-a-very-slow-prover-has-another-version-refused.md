# T52: a very slow prover has another version refused

This bug is open. An independent tester found it while attacking the fix for [T22](T22-a-version-that-no-prover-can-prove-shuts-others-out.md).

**How it shows.** The only prover with the memory for a large version is given a hundredth of its time, and stays live. While one request of that version is open, 75 to 90% of a light load for a small version is answered busy, beside two healthy provers.

**Cause.** This is by reading. The version counts as provable while its prover is live, so it keeps its claim on the other provers' memory, and its batch stays in the one backlog.

**Fix.** None has been tried.

**Test.** `TestAVersionWhoseOnlyProverIsVerySlowShutsNoOtherOut` is marked as expected to fail. Its prover has a thousandth of its speed, since a hundredth did not show the bug in the simulator.
