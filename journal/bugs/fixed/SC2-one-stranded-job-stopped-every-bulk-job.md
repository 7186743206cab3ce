# SC2. One stranded job stopped every bulk job

An independent test of the scheduler killed the only provers that could take a large model, which had 200,000 bulk lines open. Another tenant's ten lines were accepted, and never done, beside an idle prover.

**Cause.** The stranded job's loaded lines held all the memory for bulk lines, and nothing unloaded a line. Its batches also counted as work ahead.

**Fix.** Nothing is loaded for a version that is halted: it has no prover or no sealer, or is stalled. When another job lacks memory, such a version's batches are given up and its lines are unloaded. A stalled version keeps one batch, which must be tried until it fails. A bulk batch no longer waits for another version's that are not moving.

**Test.** `TestAHaltedVersionTakesNoBulkJobAndHoldsUpNoOther`.

**Cost.** The proofs of the batches that are given up are made again.
