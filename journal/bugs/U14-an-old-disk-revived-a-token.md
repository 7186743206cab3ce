# A gateway with an old disk took a revoked token while there was no quorum

**How it showed.** A gateway was started with the file of tokens that it had before a revocation, while the stores had no quorum. It took the revoked token, and a lone store would have served that tenant's results. The promises only said never to put an old file back.

**Cause.** A gateway learned of revocations from a quorum alone.

**Fix.** This is partly fixed. Whenever no quorum answers, and so before its first call, a gateway asks the other gateways and each store for the revocations that they have. Revocations only grow, so any answer is safe to take. What is left is a gateway that reaches nobody who knows: no other gateway, and only stores that have restarted or are behind. It can't tell an old disk from its own crash. Answering every tenant with 503 would close that, but would break the promises that results stay readable with one store and that a restarted gateway remembers its tokens. The stores could still keep the revocations beside their archives, which a restarted one serves.

**Test.** `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAnother` and `TestAGatewayWithAnOldDiskLearnsOfRevocationsFromALoneStore` in `internal/gateway`. `TestAGatewayWithAnOldDiskAndNobodyToAskRefusesARevokedToken` is expected to fail.

**Cost.** Gateways and stores answer one more call. A gateway that starts with no quorum may take 1 s longer to serve.
