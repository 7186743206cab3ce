# F8: one stuck batch stopped a small fleet

**How it showed.** In the simulator, one request's slices hung on every prover. On two provers, the next 165 requests had no result in 176 s, and none was refused. Eight provers were unharmed.

**Cause.** The oldest batch goes first. Its late attempts filled every prover's room, and each copy held a slot for twice as long as the last. Its work stayed in the backlog, and its misses rested the provers.
Admission went by forecasts, which did not notice that nothing finished.

**Fix.** [Served time](../../served-time.md#a-batch-that-cant-be-proved) has the rule, and what failed on the way.

**Test.** `plan/stuck_test.go`: tasks of three kinds that hang or fail, on one, two and eight provers; a batch that kills its provers; a version whose batches all hang.
