# AC18. 16 MiB of tokens stopped the cluster for good

An independent test of access found this.

**How it showed.** After 125 large tokens, every call got 503, and no token could be revoked.

**Cause.** Every lease carries all the tokens there have been, and a store's reply could have 16 MiB.

**Fix.** An addition is refused at 12 MiB, counting room for each token's revocation. A revocation never is. The replies, and the catalog's, may now have 256 MiB, so a cluster that had stopped starts again. Forgetting expired tokens does not work: gateways give them back, and the next backup would seem to lack something.

**Test.** `TestTokensAreRefusedBeforeTheyCouldStopTheCluster`, in `internal/access`.

**Cost.** After about 40,000 ordinary tokens a cluster takes no more, until it is restored into a new one.
