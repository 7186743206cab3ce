# A thief's tokens outlasted the remedy for a theft

**How it showed.** A thief with a copy of the folder issued tokens to a tenant that had left, and to the name that the next would get. After every step of the guide, the thief read the results of both. This is the first half of K13.

**Cause.** No command listed the tokens that the stores knew, and `tenant add` looked only in `cluster.json`.

**Fix.** `keys status` names every tenant with a token that `cluster.json` lacks, and the guide has those revoked. `tenant add` refuses such a name. It does not revoke the other token by itself, as was first proposed, because in an old copy of the folder that is the tenant's own. An interrupted `tenant add` would then have blocked its own second run, so a new token is saved as unconfirmed before the stores are told.

**Test.** `TestANameWithAnUnknownTokenGetsNoOther` and `TestAnInterruptedAdditionCanBeRunAgain` in `internal/admin/access`.

**Cost.** `cluster.json` may have `unconfirmed_tenants`. `keys status` waits up to 4 s for the stores.
