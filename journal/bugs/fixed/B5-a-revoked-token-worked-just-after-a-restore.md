# B5. A revoked token worked just after a restore

An independent tester found this bug in [the lease](../../lease.md).

**How it showed.** A token was revoked after a backup, and the backup was restored with `--accept-loss`. All nodes were started together, one gateway with an empty disk. That one took the token for about 0.2 s, in three tries of three, though the other nodes had kept the revocation.

**Cause.** A gateway gave the stores what they lacked only once it had a lease. In a new incarnation it first waits 1.25 s, and so does the gateway that knows nothing.

**Fix.** It gives the changes back as soon as the stores answer, during that wait. The token was then never taken, in three tries.

**Test.** `TestARevocationThatARestoreUndidIsGivenBackBeforeAnyGatewayAnswers`, in `internal/role/gateway/lease`.

**The second fix.** That left a race, and an empty gateway that started first still took the token, because the restore had undone the revocation. Revocations only grow, so there is no reason to undo one. Now a restore keeps all that it can find.

| Where it could look | Outcome |
|---|---|
| The gateways' disks | They are stopped, on other hosts, and on Kubernetes have no lasting disk |
| **The data that it moves aside** | A final revocation is on every store, so this needs no other host. It fails if the disk is lost, which is the usual reason to restore |
| **`cluster.json`, in which each `revoke` now lists its entries** | It outlasts all the disks and the database. It lacks what was revoked from another copy of the folder |

`store go-on` commits that list just after the stores answer again, and waits out the leases. Stores on old disks grant leases before any go-on, so an earlier commit would close nothing.

**Tests.** `TestAGatewayWithAnEmptyDiskTakesNoTokenThatWasRevokedBeforeARestore`, and `revoked_test.go` in `test/storage` for both kinds of storage.

**What can't be known.** A revocation is lost if the backup, every store's disk, every gateway's and the folder all lack it. Nothing then records that it was made.
