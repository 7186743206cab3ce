# YO5. A move revoked a working tenant

**Found by** an independent test of the operator's tools.

**How it showed.** After a backup, a tenant was revoked and added again, and the nodes' disks were lost. Its token for the new cluster got 401.

**Cause.** A restore ends the new token of a tenant whose old ones are all revoked. It overlooked the token that only the old folder had.

**Fix.** That one counts too.

**Test.** `TestATenantThatWasAddedAgainKeepsItsNewTokenInAMove`.

**Cost.** None.
