# AC18. 16 MiB of tokens stopped the cluster for good

An independent test of access found this.

**How it showed.** After 125 large tokens, every call got 503, and no token could be revoked.

**Cause.** Every lease carries all the tokens there have been, and a store's reply could have 16 MiB.

**Fix.** An addition is refused at 12 MiB, counting room for each token's revocation. A revocation never is. The replies, and the catalog's, may now have 256 MiB, so a cluster that had stopped starts again. Forgetting expired tokens does not work: gateways give them back, and the next backup would seem to lack something.

**Test.** `TestTokensAreRefusedBeforeTheyCouldStopTheCluster`, in `internal/admin/access`.

**What is left.** After about 40,000 ordinary tokens a cluster takes no more, until it is restored into a new one. So 2,000 tenants can replace theirs twice a year for ten years, but not each quarter. An issuer's tokens need no replacing.
We tried a bound that holds 82,000, with the fix of [AS4](fixed/AS4-tokens-within-their-bound-stopped-the-cluster.md). An idle cluster was then sound. But PostgreSQL has all the tokens in one row, as release 0.2.0 needs, and each change held calls up for 5 s and gave some 503. So the bound stays.

**A second attempt** raised the bound to 28 MiB, and tried to remove that stall. A whole cluster ran on three cores of a crowded machine, with 80,000 tokens in 21 MiB, of which 78,000 were revoked. A tenant made ten calls a second while two tokens were added and revoked. Each is one run.

| Storage | Change | Calls with 503 | Longest |
|---|---|---|---|
| PostgreSQL | A gateway parses no revoked token again | 61 of 421 | 5.7 s |
| PostgreSQL | That, and the new row is made outside the shared transaction, and written only if the old one's version stands | 38 of 380 | 3.7 s |

The run on the built-in stores had not loaded the tokens after 150 s. In a run with 40,000, each part of 256 KiB took up to 4 s: every store goes through all the tokens for it, and a call that takes over half a second is repeated at the next store.
Refusing all tenants' calls at each change is worse than refusing a new token, so neither change was kept. Each step from the stores to a gateway's table still handles the whole set. A fix must pass only the changes, which on PostgreSQL needs a row for each token, and so a migration that 0.2.0 can't run beside.
To drop the record of a revoked token, and keep only its hash, would shrink the set. But a store of 0.2.0 would keep it, and that release's gateways would send it back at each lease.

**In 0.3.0** the cure was to be one numbered log of the admin's changes. It was not built. No smaller cure was found either: the stall comes from handling each entry, so shorter records would only move the bound, and a revoked token's record still says which tenant it was for.
The way out has become cheaper. A [restore that serves first](../locked-backup.md) into a new cluster, with `--keep-tokens`, takes only the tokens that work. The tenants keep those, but need the new `ca.pem` and log key.

`TestTwoThousandTenantsMayReplaceTheirTokensEachQuarterForTenYears` is expected to fail.
