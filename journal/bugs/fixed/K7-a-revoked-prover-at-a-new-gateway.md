# A gateway with no saved tokens admitted a revoked prover

**How it showed.** A gateway started with no data while the stores were down, as every gateway does on Kubernetes. Once they were back, the scheduler answered a revoked prover 16 times, and gave it 113,608 bytes of the weights.

**Cause.** The check read an empty set of revocations as "nobody is revoked", and the election did not wait for the tokens.

**Fix.** A gateway answers every prover with 503 until the stores have told it of the tokens. That covers an old file of tokens too.

**Test.** `TestNoProverIsAdmittedUntilTheStoresHaveAnswered` in `internal/role/gateway`.

**Cost.** After an outage of the stores, provers may wait 0.3 s longer for a gateway that has restarted.
