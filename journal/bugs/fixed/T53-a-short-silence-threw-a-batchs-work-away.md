# T53: a short silence threw a batch's work away

An independent tester found this bug in the fix for T22.

**How it showed.** The only prover with the memory for a version was paused for 7 s, again and again, beside a smaller one. Each pause gave up the batch, so its request was not proved until the pauses stopped.

**Cause.** The batches of a version that was too large for every live prover were given up at once, and a prover counts as gone after 5 s of silence.

**Fix.** They are given up only once that has lasted a deadline.

**Test.** `TestABatchOutlastsAShortSilenceOfItsOnlyProver`.

**Cost.** For that deadline they count in the backlog, so other versions may be answered busy.
