# X45. Stores that lack the seal serve a gateway that was left behind

Part of this bug is open. The author of the fix for [G41](G41-giving-up-a-move-splits-the-gateways.md) found it while trying to break that.

**How it showed.** A move with `--accept-loss` passed while the store was stopped on another host. That store was started again, against the command's warning, beside a gateway with its old configuration. The gateway answered from the store, while the others were on PostgreSQL.

**Cause.** Only the seal kept such a gateway from serving. That move makes none, and stores that are restored onto empty disks from an earlier backup have none.

**Fix.** Each gateway on external storage tells the others so, twice a second. One on the built-in stores then closes its ports, logs why, and keeps a file that stops it at later starts too.

Two more memories of the move were added later. A gateway that starts on external storage keeps the same file, so it does not serve if only its old configuration is put back. And once `up` has run a gateway on external storage, it notes that in the user's configuration folder, and runs none of that cluster's stores, restored or not. Before that, a copy of the whole folder from just before the move ran as soon as the moved folder was out of the way.

**What is left.** No fix is possible for the rest. Take a host with a store and a gateway, which `up` has not run since the move, and two histories:

1. The host is switched off, and later on again. The other gateways are down, or cut off from it. Nothing has moved.
2. The host is switched off. The operator says that its store is lost, moves the cluster with `--accept-loss`, and the other gateways confirm results on PostgreSQL. The host is switched on, and they are down, or cut off from it.

The host holds the same bytes, and gets the same messages, in both. It does not know the database's address, so it can't ask there. In the first it must serve, because losing a gateway may not stop the cluster. So it serves in the second. The only other way is to have no move without the stores' seal, and then a cluster whose stores are lost could never move its backup. The same holds for stores that are restored onto empty disks, and for a gateway on an earlier database that the move could not reach: neither is told anything that differs from a history with no move. The move stops such a database if it can.

**Test.** "a gateway is left behind", in `TestExternalStorage`, `TestAGatewayThatHasMovedDoesNotServeWithItsOldConfiguration` and `TestNoStoreRunsOnceTheClusterHasRunOnExternalStorage`. "a gateway is left behind, alone" is the second history, and is expected to fail.

**Cost.** On external storage, each gateway makes two small calls a second to each other. After a drill in which `up` ran a moved copy, the live folder needs the deletion of the file that the refusal names.
