# CLI14. A misspelt name made every claim a dead letter

**Found by** an independent test of 0.3.0's clients.

**How it showed.** With `--model fraud=… --name Fraud`, 50 sound claims went to the dead letters.

**Cause.** A record was blamed for a name that came from a flag.

**Fix.** The relay refuses to start if `--name` has no pin, or if the cluster has none of the pinned names. With no `--name` and one pinned name, that name is the default.

**Test.** `TestOnTheBuiltInStores/Refusals`, in test/relay. The old relay never exits there, so we ended that run.

**Cost.** A relay asks the cluster for its models before it joins its group.
