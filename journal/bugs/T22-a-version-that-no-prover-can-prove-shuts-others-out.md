# A version that no prover can prove shuts the others out

This bug is open.

**How it showed.** An independent tester killed the only prover with the memory for a large version's tasks, while one request of that version was open. The two other provers loaded the large version, which they could not prove, in place of a small one. Every request for the small version was then answered busy, until the one request failed after forty deadlines. `status` said ready. With no request open at the kill, none was refused.

**Cause.** `Version.claim`, in `internal/scheduler/plan/catalog/loads.go`, gives any version with open requests the strongest claim on the provers' memory, even if `WhyTooLarge` says that no live prover can prove it. Taking turns waits for it to run out of work, which it never does.

**A fix to try.** None has been tried. Such a version should have no claim. It must not count for `Crowded` either, or all versions would be answered busy because it is not loaded. That changes the planner, so it must be judged on fresh seeds (K9).

**Test.** `TestAVersionThatNoProverCanProveShutsNoOtherOut`, in `internal/scheduler/plan`, is marked as expected to fail.
