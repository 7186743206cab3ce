# AC18. 16 MiB of tokens stopped the cluster for good

An independent test of access found this.

**How it showed.** After 125 large tokens, every call got 503, and no token could be revoked.

**Cause.** Every lease carries all the tokens there have been, and a store's reply could have 16 MiB.

**Fix.** An addition is refused at 12 MiB, counting room for each token's revocation. A revocation never is. The replies, and the catalog's, may now have 256 MiB, so a cluster that had stopped starts again. Forgetting expired tokens does not work: gateways give them back, and the next backup would seem to lack something.

**Test.** `TestTokensAreRefusedBeforeTheyCouldStopTheCluster`, in `internal/access`.

**What is left.** After about 40,000 ordinary tokens a cluster takes no more, until it is restored into a new one. So 2,000 tenants can replace theirs twice a year for ten years, but not each quarter. An issuer's tokens need no replacing.
We tried a bound that holds 82,000, with the fix of [AS4](AS4-tokens-within-their-bound-stopped-the-cluster.md). An idle cluster was then sound. But PostgreSQL has all the tokens in one row, as release 0.2.0 needs, and each change held calls up for 5 s and gave some 503. So the bound stays.
`TestTwoThousandTenantsMayReplaceTheirTokensEachQuarterForTenYears` is expected to fail.
