# A gateway with an old disk took a revoked token while there was no quorum

**How it showed.** A gateway was started with the file of tokens that it had before a revocation, while the stores had no quorum. It took the revoked token, and a lone store would have served that tenant's results. The promises only said never to put an old file back.

**Cause.** A gateway learned of revocations from a quorum alone.

**Fix.** This is partly fixed. Whenever no quorum answers, and so before its first call, a gateway asks the other gateways and each store for the revocations that they have. Revocations only grow, so any answer is safe to take. An independent review then went further. A store that is not voting, as after a restart, tells of the revocations on its disk, those in its log included, so no second copy beside the archive is needed. And until the database or some store has answered it, a gateway gives 503 to a tenant's calls about requests, for which it could read nothing anyway. Otherwise the token would have worked from a store's return until the next question.

What is left is a gateway that reaches nobody who knows: no other gateway, and only stores that are behind, whose state is damaged, or that have stopped voting since they last read their disk. It can't tell an old disk from its own crash. Answering every tenant with 503 would close that, but would break the promises that results stay readable with one store and that a restarted gateway remembers its tokens.

**Test.** `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAnother`, `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromALoneStore` and `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAStoreThatWaits` in `internal/gateway`. `TestAGatewayWithAnOldDiskAndNobodyToAskRefusesARevokedToken` is expected to fail.

**Cost.** Gateways and stores answer one more call. A gateway that starts with no quorum may take 1 s longer to serve, and one that starts with no store at all serves results up to 3 s after the first is back.
