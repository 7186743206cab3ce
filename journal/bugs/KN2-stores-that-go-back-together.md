# KN2. Stores that go back together may not be noticed

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** All the stores went back to a snapshot, and an ID took a second claim. In one form every gateway had been killed just after the first claim's 202. In the other, the only gateway that was running had an empty disk.

**Cause.** Only a gateway's mark shows such a loss. It was saved on a timer, up to 0.6 s after the answer. A gateway with an empty disk has none.

**Fix.** On both kinds of storage, a node writes each new mark to its disk before its caller gets the answer. Calls share a write.

We first thought that the second form had no fix. The nodes that run hold just what they would if nothing had been lost, so they can only wait, and that would stop a sound cluster too. But the wait can be made rare:

| Waits for | Would also stop |
|---|---|
| Every other gateway, whenever a disk is empty | Any new pod beside one that is down |
| Any one node that has kept its disk, or else all | A restart of all pods while a zone is away |
| The same, but only if no running store has met such a node | A cluster with a node that was never started |
| **The same, counting only nodes that have run in this incarnation** | Chosen. Only a full stop of the stores, with empty disks on all gateways and schedulers that return, and one that does not |

That last choice was [narrowed later](fixed/YO8-the-wait-skipped-a-gateway-that-remembered.md). Only the schedulers wait, so results stay readable, and new work is told busy.

**Test.** `TestAfterAFullStopNodesWithEmptyDisksWaitForOneThatRemembers`, `TestAGatewayThatIsKilledAtOnceStillKnowsThatTheStoresHaveGoneBack` and `TestANodeThatIsKilledAtOnceStillKnowsThatTheStorageHasGoneBack`.

**Cost.** One small write for each answer that shows a later state, a call a second from each gateway and scheduler to each store, and the wait above.

**What is left.** If no disk has the later mark, nothing in the cluster differs from one that lost nothing, so no fix exists. `TestAGatewayWithAnEmptyDiskIsNotAnsweredByStoresThatHaveGoneBack` is expected to fail.
One node with an old disk ends the wait too, and a lost ID gets 404 until a node with the mark is back. On PostgreSQL there is no wait, since the bucket must have gone back as well.
The mark has no fsync until 0.6 s later, since a gateway's slow disk must not hold up its answers. So a power cut can hide a snapshot that lacks only those last 0.6 s.

**In 0.3.0** what is left is stated as [a limit](../limits.md).
