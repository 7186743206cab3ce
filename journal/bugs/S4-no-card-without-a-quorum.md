# Without a quorum, clients could not fetch finished results

**How it showed.** With one store lost and the other nodes restarted, a receipt was served and its model's card was not, so `submit` fetched nothing. Accepted requests stayed open too.

**Cause.** The card's handler first read the catalog, which needs a quorum.

**Fix.** If the catalog can't be read, a tenant that may use any model is given the card. For a tenant with a list of models, publishing now stores a small file for each name, which the stores serve without a quorum.

The second half is left as it is. Suppose that store-1 and store-3 commit a request while store-2 lags, that store-3 is then lost, and that store-1 restarts. If store-1 came back from an older copy of its disk, the two survivors hold exactly what they would hold had the request never been sent. So any rule that lets them go on by themselves after a plain crash also lets them forget a confirmed request, while store-3 may only be cut off and still have it. They wait, and `status` names the two ways out. A result that both survivors have only staged can't be read until then either.

**Test.** `TestACardIsServedWithoutAQuorum` in `internal/role/gateway`, and `TestWaitingStoresNameTheWayOut` in `internal/storage/store/builtin/server`. `TestAnAcceptedRequestEndsThoughOneStoreIsLostAndAnotherRestarts` is expected to fail.

**Cost.** Without a quorum a card takes 2 s. A version has one more file for each of its names.

**Since then.** [Pacts](../pacts.md) let the survivors restart, and `TestEachSurvivorRestartsWhileAZoneIsAway` tests that. What is left is a crash that comes before the pact, for the reason above.

**In 0.3.0** [four or six stores](../even-clusters.md) go on. For three or five this is a limit, which the promises state.
