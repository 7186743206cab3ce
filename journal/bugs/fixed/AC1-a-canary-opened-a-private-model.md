# AC1. A canary opened a private model to every tenant

An independent test of access found this.

**How it showed.** `secret` was private to insurer-01, and had a canary for it. Another tenant asked for the model `secret for insurer-01`, and got scores and the card, by PUT, job, infer and gRPC.

**Cause.** The catalog keeps a canary under `NAME for TENANT`, in the same map as the names. A caller's string was looked up there unchecked, and no private list has a rule for that string.

**Fix.** `Active.For` finds nothing for a string with a space. Every route and both protocols get their version from it, so there is no second place to forget. The answer is the 404 of any unknown name. Keying the map by a pair would have changed the stored catalog, and ruled out a rolling upgrade.

**Test.** `TestNoCallerCanNameACanarysSlot`, in `internal/role/gateway`.

**Cost.** None. Usage shows whether it was used: look for a model whose name has a space.
