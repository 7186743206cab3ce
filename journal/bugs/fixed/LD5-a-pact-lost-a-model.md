# LD5. A pact lost a model, and its results with it

**Found by** an independent test of earlier leads.

**How it showed.** Versions were published while a zone was away, and the other stores got empty disks in turn. Confirmed receipts then got 503, since their cards were gone.

**Cause.** That of [ST1](ST1-a-store-voted-without-the-jobs-inputs.md).

**Fix.** The same.

**Test.** `TestInAPactAStoreVotesOnlyWithTheModelsAndTheJobsInputs`.

**Cost.** That of ST1.
