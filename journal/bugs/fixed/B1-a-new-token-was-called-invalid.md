# B1. A new token was called invalid

An independent tester found this bug in [the lease](../../lease.md).

**How it showed.** A gateway was paused while `tenant add` ran. Resumed, it answered the calls that were waiting for it with 401, in two tries of three. So did a gateway whose majority was a store that had missed the token, and one with a disk from before it.

**Cause.** An unknown token was refused unless the renewals had gone unanswered for 2 s. A paused gateway has made none. And a store that is not voting is sure to have only the revocations, which wait for every store, and not the new tokens.

**Fix.** A token that was never heard of gets 401 only within 4 s of a renewal by stores that all vote, and otherwise 503. `tenant add` already waits 5 s for a gateway that does not confirm.
To have such a call wait for a lease would let strangers hold calls open. To have `tenant add` wait for every store would stop it while one is down.

**Test.** `TestAGatewayThatSleptThroughANewTokenDoesNotCallItInvalid` and `TestAStoreWithAnOldDiskMakesNoNewTokenInvalid`, in `internal/role/gateway`; `test/promises/overlap.py`.

**Cost.** While the stores have no quorum, or take over 4 s to answer, a false token gets 503.
