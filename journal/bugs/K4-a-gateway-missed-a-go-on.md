# A gateway that had missed a go-on served an outcome that was undone

**How it showed.** A store that was left out kept running. A gateway that had never reached the others since read an undone outcome from it.

**Cause.** Gateways learned of a new incarnation only from the stores that were in it. `store go-on` did not ask what had become of the gateways.

**Fix.** In part. The command tells every gateway of the new incarnation, after the best log has entered it and before any store starts. A gateway saves it, forgets all that it has read, and only then confirms. The command refuses, before it changes anything, if a gateway can't be told. It excuses one whose host refuses the connection, if the hosts of all the stores that are left out do too: such a gateway has nothing in memory, and such a store needs a majority when it starts. It also excuses a gateway that the operator names in `--without`.

What is left is a node that the operator has said is switched off and is not, a gateway that is put back to a disk from before the go-on, and a node that is left running through a `restore`. No fix for those keeps the third promise, which has a gateway and one store that has kept running answer with no quorum. Take a gateway and a store that are cut off together. In one world the other machines are dead, and in another they have gone on. The two nodes see exactly the same in both, so they either answer in both or in neither. That leaves three ways:

- They answer in neither: every read, even from a gateway's memory, first asks a majority, or rests on a lease that the go-on waits out. That gives up the third promise whenever a majority is down.
- The second world never comes about: the go-on refuses while any gateway is silent, with no way to name it. A site that has burnt down would then stop the cluster for good, and an old disk would still bring the bug back.
- The operator vouches for the nodes that are silent. This is what is done, and the command now makes that a separate act for each gateway.

**Test.** `TestGoingOnRefusesWhileAGatewayCouldMissIt` and `TestGoingOnTellsAGatewayThatReachesOnlyTheStoreThatIsLeftOut` in `internal/store/builtin/server`, and `TestAGatewayHearsOfAGoOn` in `internal/gateway`. `TestAGatewayThatMissedAGoOnDoesNotBelieveAStoreThatWasLeftOutRunning`, in which the gateway is named and the store is still running, is expected to fail.

**Cost.** A go-on may need a gateway to be started or named, and waits while each starts afresh. Gateways answer a new call. A firewall that rejects connections, in place of dropping them, makes a running node look stopped.
