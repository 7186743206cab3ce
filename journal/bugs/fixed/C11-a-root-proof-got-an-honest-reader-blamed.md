# C11: a root proof could get an honest prover blamed

**How it showed.** It was found by reading, among the relatives of Z1, and shown in the planner's tests. A prover names true outputs and one false boundary. An honest prover reads that boundary, and its slice is thrown away. The liar proves the slice from the true boundary, and if the root is proved before the forward pass has been checked, the honest prover is blamed.

**Cause.** A root proof was taken to confirm the whole forward pass. It confirms only the outputs.

**Fix.** A slice that was thrown away is blamed on its prover only once the pass has been confirmed by a second prover or by the scheduler.

**Test.** `TestARootProofDoesNotVouchForTheBoundaries`, in `internal/role/scheduler/plan`.

**Cost.** If a batch is proved before its pass has been checked, nobody is blamed for it.
