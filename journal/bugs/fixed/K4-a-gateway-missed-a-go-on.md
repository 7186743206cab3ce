# A gateway that had missed a go-on served an outcome that was undone

**Since fixed** by [the lease](../../lease.md), the first of the three ways below, which replaced the telling of gateways. `TestAGatewayThatMissedAGoOnDoesNotBelieveAStoreThatWasLeftOutRunning` and the scene `go-on` of `test/promises/left-behind.py` show it. The rest of this page is from before that.

**Who found it.** The project's own design page admitted it, and an independent review listed it.

**How it showed.** A store that was left out kept running. A gateway that had never reached the others since read an undone outcome from it. One that was left running through a `restore` served such outcomes from its memory too.

**Cause.** Gateways learned of a new incarnation only from the stores that were in it. `store go-on` did not ask what had become of the gateways, and `restore` asked nothing of any node.

**Fix.** In part. The command tells every gateway of the new incarnation, after the best log has entered it and before any store starts. A gateway saves it, forgets all that it has read, and only then confirms. The command refuses, before it changes anything, if a gateway can't be told. It excuses one whose host refuses the connection, if the hosts of all the stores that are left out do too: such a gateway has nothing in memory, and such a store needs a majority when it starts. It also excuses a gateway that the operator names in `--without`.

`restore` now does the same, after its own checks and before it changes anything. It uses a store's keys, since a store's host need not have the operator's. It refuses while any other store is running in an incarnation. Then it tells every gateway that is running. The new incarnation does not exist yet, so a gateway forgets all that it has read, and keeps only the counter that it had met. From then on it believes no lone store, until the stores have confirmed one incarnation again. A store or a gateway that neither answers nor refuses the connection must be named in `--without`.

A gateway that missed all that can still hear of it from another. Each asks the others, before it serves and then once a second, for the highest counter that they have met. If one is above its own, it does as for a restore: it forgets what it has read, and believes no lone store. It does so once for each counter, so a gateway with a stale higher one can't keep the others restarting.

What is left needs a node that the operator has said is switched off and is not: a gateway, or a store beside a gateway that was off or is put back to an older disk. No fix for that keeps the third promise, which has a gateway and one store that has kept running answer with no quorum. Take a gateway and a store that are cut off together, from the other gateways too, and two histories:

1. The other machines have died. The store has a result, which the third promise says must be served.
2. The operator has named the two as switched off, and gone on without them. That result is undone, and its ID has another.

The two nodes hold the same bytes, and get the same messages, in both. That is so too if the gateway was off meanwhile, or starts from a disk from before the go-on. So they either answer in both or in neither. That leaves three ways:

- They answer in neither: every read, even from a gateway's memory, first asks a majority, or rests on a lease that the go-on waits out. That gives up the third promise whenever a majority is down.
- The second world never comes about: the go-on refuses while any gateway is silent, with no way to name it. A site that has burnt down would then stop the cluster for good, and an old disk would still bring the bug back.
- The operator vouches for the nodes that are silent. This is what is done, and the command now makes that a separate act for each gateway.

**Test.** `TestGoingOnRefusesWhileAGatewayCouldMissIt` and `TestGoingOnTellsAGatewayThatReachesOnlyTheStoreThatIsLeftOut` in `internal/storage/store/builtin/server`, `TestARestoreRefusesWhileANodeCouldMissIt` and `TestARestoreTellsAGatewayThatIsLeftRunning` there too, and `TestAGatewayHearsOfARestore`, `TestAGatewayHearsOfAGoOn` and `TestAGatewayHearsOfAGoOnFromAnother` in `internal/role/gateway`. `TestAGatewayThatMissedAGoOnDoesNotBelieveAStoreThatWasLeftOutRunning`, in which the gateway is named and the store is still running, is expected to fail.

**Cost.** A go-on or a restore may need a node to be started, stopped or named, and waits while each gateway starts afresh. A restore needs the keys of the store that it restores. Gateways answer two new calls, and each makes one a second to each other. One that starts with no quorum waits up to 1 s for a silent gateway. A firewall that rejects connections, in place of dropping them, makes a running node look stopped.
