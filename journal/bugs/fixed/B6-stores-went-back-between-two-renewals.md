# B6. Stores that went back between two renewals accepted a request

**How it showed.** `TestAGatewayStopsStoresThatHaveGoneBack` got a 202 in about one run of four, from a store that had just been put back to an old disk.

**Cause.** A gateway's calls carried its mark as of its last renewal, so that a store which lagged by less need not ask its leader. What the gateway had seen since was in no call, and stores that had lost only that passed.

**Fix.** Each call carries the latest state that the gateway has seen. The test then passed 20 times of 20.

**Test.** `TestStoresThatGoBackBetweenTwoRenewalsAcceptNothing`, in `internal/storage/store/builtin/server`.
