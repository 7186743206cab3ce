# T52: a very slow prover had another version refused

An independent tester found it while attacking the fix for [T22](T22-a-version-that-no-prover-can-prove-shuts-others-out.md).

**How it showed.** The only prover with the memory for a large version was given a hundredth of its time, and stayed live. While one request of that version was open, 75 to 90% of a light load for a small version was answered busy, beside two healthy provers.

**Cause.** All provers held a prefix of one list, so the large version took the memory of provers that could not prove it. And its batch stayed in the one backlog that all versions were admitted against.

**Fix.** Each prover has [its own list](../../placement.md), and a version's backlog counts other work only by the provers that they share.

**Test.** `TestAVersionWhoseOnlyProverIsVerySlowShutsNoOtherOut`. Its prover has a thousandth of its speed, since a hundredth did not show the bug in the simulator.
