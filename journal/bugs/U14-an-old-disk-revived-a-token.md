# A gateway with an old disk took a revoked token while there was no quorum

**Since fixed** for gateways by [the lease](../lease.md), which also has the retired keys. `TestAGatewayWithAnOldDiskNeverTakesARevokedToken`, and the scenes `old-disk` and `old-store` of `test/promises/left-behind.py`, show it. A store or a prover from an old folder still trusts a retired authority until it reaches a gateway: SECURITY.md says so.

A gateway from an old folder also shows its status to a retired admin's token until it reaches the others. We tried refusing the status until a gateway has had its first lease, and `TestAGatewayWithNoLeaseShowsARetiredAdminsTokenNothing` then passed.
We did not keep it. A gateway that restarts with no quorum holds the same bytes and hears the same, so its true admin would get no status either, just when that must say which store is missing. The test is expected to fail.
For a retired authority no fix exists: its thief can answer as every gateway and store, and say that nothing has been retired. The old folder has nothing else to trust.

The rest of this page is from before the lease.

**Who found it.** An independent review of the fixes for revoked tokens and keys.

**How it showed.** A gateway was started with the file of tokens that it had before a revocation, while the stores had no quorum. It took the revoked token, and a lone store would have served that tenant's results. The promises only said never to put an old file back.

**Cause.** A gateway learned of revocations from a quorum alone.

**Fix.** This is partly fixed. Whenever no quorum answers, and so before its first call, a gateway asks the other gateways and each store for the revocations that they have. Revocations only grow, so any answer is safe to take. An independent review then went further. A store that is not voting, as after a restart, tells of the revocations on its disk, those in its log included, so no second copy beside the archive is needed. And until the database or some store has answered it, a gateway gives 503 to a tenant's calls about requests, for which it could read nothing anyway. Otherwise the token would have worked from a store's return until the next question.

Three more gaps were closed later. A store keeps in memory every revocation that enters its log, so it still tells of one after its state has become unreadable, and of one that it has acknowledged and not yet applied. An answer lets tenants in only if it is from a store that serves outcomes and has read its state, and so not from an empty one. And a slow store's answer is taken in whenever it comes ([U27](fixed/U27-a-slow-store-was-never-heard.md)).

What is left is a gateway that reaches nobody who knows: no other gateway, and only stores that never got the revocation. No fix is possible that keeps two other promises. Take a gateway and one store that are cut off together, and let the gateway restart. In one world nothing has happened elsewhere. In the other the token was revoked after the store was cut off, and the gateway's disk was put back to a copy from before that. Both nodes hold the same bytes, and get the same calls, in both worlds. Results must stay readable with one store in the first, so the token reads them in the second. With no store at all it reads nothing, and can only learn that the gateway still takes it for a tenant's, as a restarted gateway must of a valid token. Only a memory that can't be rolled back with the disk could tell the two apart.

**Test.** `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAnother`, `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromALoneStore` and `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAStoreThatWaits` in `internal/role/gateway`, with `TestAGatewayWithAnOldDiskDoesNotGoByAnEmptyStore`. `TestAStoreThatCannotReadItsStateStillTellsOfRevocations` in `internal/storage/store/builtin/server`. `TestAGatewayWithAnOldDiskAndNobodyToAskRefusesARevokedToken` is expected to fail.

**Cost.** Gateways and stores answer one more call. A gateway that starts with no quorum may take 1 s longer to serve, and one that starts with no store at all serves results up to 3 s after the first is back.
