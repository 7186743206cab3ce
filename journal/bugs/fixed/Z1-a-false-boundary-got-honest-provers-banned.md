# Z1 and C1: a false boundary got every honest prover banned

**How it showed.** One prover filled the boundaries of its forward pass with 0xff, and left the slices to others. Each honest prover's proof of one slice was invalid, so all were banned, the batch's requests failed, and the liar was never blamed. An independent review showed it on real clusters, with most models that `prepare` writes.

**Cause.** `Unpack` clamps each tensor to its own range, but a `BoundedSum` asserts a range that rests on how several tensors relate, and a cut can fall between them. The slice then has no valid proof. The scheduler blames an invalid proof on its sender at once, and neither that nor a failure put the forward pass in doubt.

**Fix.** A prover verifies every proof before it sends it. If a slice fails in any way, the prover runs the chunks itself and disputes the first that differs, and the scheduler's referee does the rest. Checking the asserted ranges would not have been enough, since a false sum can wrap back into its range.

**Test.** `TestBoundariesThatHaveNoProofAreDisputed`, in `internal/role/prover`.

**Cost.** Each proof is verified once more, by its prover. That has not been timed apart from the other fixes.
