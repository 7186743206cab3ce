# SA10. A repeated switch was refused for room

An independent review of [VK2](VK2-a-canary-that-fitted-no-prover-was-promoted.md)'s fix suspected this, and a test showed it. A switch was made, its answer was lost, and so was a prover. The repeat got "not activated", though the version was active.

**Cause.** The gateway asked for room before the stores could recognise the repeat.

**Fix.** It asks only if the switch could still be made, and would give some tenant another version.

**Test.** `TestASwitchThatWasMadeIsNotRefusedForRoom`.

**Cost.** None.
