# B5. A revoked token worked just after a restore

An independent tester found this bug in [the lease](../lease.md).

**How it showed.** A token was revoked after a backup, and the backup was restored with `--accept-loss`. All nodes were started together, one gateway with an empty disk. That one took the token for about 0.2 s, in three tries of three, though the other nodes had kept the revocation.

**Cause.** A gateway gave the stores what they lacked only once it had a lease. In a new incarnation it first waits 1.25 s, and so does the gateway that knows nothing.

**Fix.** It gives the changes back as soon as the stores answer, during that wait. The token was then never taken, in three tries.

**Test.** `TestARevocationThatARestoreUndidIsGivenBackBeforeAnyGatewayAnswers`, in `internal/gateway/lease`.

**What is left.** The restore has undone the revocation, as its warning says. The token works at an empty gateway that starts before any node that remembers, or if the stores take over a second to commit. `TestAGatewayWithAnEmptyDiskTakesNoTokenThatWasRevokedBeforeARestore` shows that, and is expected to fail.
