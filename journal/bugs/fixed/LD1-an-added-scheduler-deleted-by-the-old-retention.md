# LD1. An added scheduler deleted results by the old retention

**Found by** an independent test of leads from earlier reviews.

**How it showed.** The retention was raised from 10 s to ten years on every host. A scheduler that was added later deleted all results within 26 s, and an ID took a second outcome.

**Cause.** Each scheduler deleted by its own setting, and `scheduler add` took that from the operator's old copy of a file.

**Fix.** Nothing is deleted unless [all gateways and schedulers agree](../../one-retention.md), and `status` lists any that differ. `add` and `revoke` bring the operator's copies up to date. A node also refuses a retention of under a second.

**Test.** `TestAChangedRetentionDeletesNothingEarly`, on both kinds of storage, and `TestNothingIsDeletedUntilEveryNodeHasTheSameRetention`.

**Cost.** Each gateway and scheduler reads the ledger twice a second. One that has not run in this incarnation holds deletion up until it is started or revoked. A scheduler of 0.2.0 still goes by its own setting.
