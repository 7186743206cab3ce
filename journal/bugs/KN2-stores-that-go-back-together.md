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

## In 0.3.1

A review pointed out that the argument holds only if nothing outside the nodes remembers. Each such memory was weighed.

| Memory | What came of it |
|---|---|
| A store that kept its disk, and comes late | **It now stops the others**, and they go on from its state ([STO1](fixed/STO1-putting-the-newer-disks-back-lost-accepted-work.md)). So the limit now needs every store that runs to have gone back, and not just most |
| A gateway that remembers, and comes late | **It is now exact.** Its mark was a count, so stores that had made as many other acceptances meanwhile passed for sound |
| A backup, in a folder or a locked bucket | **It now stops the stores**, when an update finds that they lack what it holds of the same incarnation. The follower of a locked backup does so at its next update. `TestABackupStopsStoresThatHaveGoneBack` failed without that. Not on PostgreSQL, where the bucket must have gone back as well, and the update only refuses |
| A witness that is ahead | Not built. It answers with a size that nobody has signed. If that stopped the stores, any witness could stop the cluster until a go-on, and no result is to wait for a witness. The status reports it, as before |
| A client's checkpoint or signed acceptance | Not built. It is signed, so it would be sound proof, but it needs a new call of the API. A client that keeps a checkpoint already stops itself |
| An fsync of the guard's mark before each answer | Not built. It adds a sync to every call that shows a later state. It helps only if every guard loses power, and the stores' snapshot is from the 0.6 s before that |

**Why no fix is possible for the rest.** In one run the cluster stops at time T, and starts later. In another it runs on after T, and every disk then goes back to T.
Until something from outside calls, every node holds the same bytes and gets the same messages in both. In the first run the cluster must serve, whether or not any backup, witness or client can be reached.
So in the second it serves too, and may accept a lost ID again. An outside memory can only shorten that time, unless the cluster waits for it, and then it is one more store whose disk can go back.
