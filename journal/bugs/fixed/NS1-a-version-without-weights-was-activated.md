# NS1. A version that had lost its weights could be activated

It was a lead from a review of the stores, and a test of the gateway confirmed it.

**How it showed.** A switch to a version that lacked a piece of its weights got 200, though no prover could load it.

**Cause.** A switch asked only whether the version was published, and not retired. A go-on or a bucket can lose its files, and `status` looks only at those of active versions.

**Fix.** Before a switch that changes a version, the gateway asks the storage whether all its files are there, and answers 422 if not. It reads no weights. If it has no answer in 2 s, the switch is made as before, so that a rollback does not need the bucket.

**Test.** `TestAVersionThatHasLostItsWeightsIsNotActivated`. The stores' conformance test asks both kinds of storage.

**Cost.** One listing of the bucket for each switch, or one call to the built-in stores for each 4 MiB of the model.
