# KNO20. A move gave tokens that never expire

**Found by** a reading of what the pages of 0.3.0 admit.

**How it showed.** A tenant whose only token was to end next week got a token for good when its cluster was restored into a new one.

**Cause.** Both `init --from` and `restore` drew a tenant's first token, which has no expiry.

**Fix.** `init --from` lays out only the tenants that have a token with no expiry. `restore` draws the others' tokens, and each expires when the last of the tenant's old ones would have.
If the old stores don't answer, `init --from` goes by `cluster.json`, which has no expiries. So a second move, made with the stores off, still gives such a tenant a token for good. [The salt key](../KNO20-a-revoked-token-keeps-the-salt-key.md) is open too.

**Test.** `TestAMoveGivesNoTenantLongerAccessThanItHad` failed before the fix. `TestAnExpiredTokenEarnsNoNewOneInAMove` had pinned the old list of `init --from`.

**Cost.** Such a tenant's new token is in `cluster.json` only after the restore.
