# X45. Stores that lack the seal serve a gateway that was left behind

Part of this bug is open. The author of the fix for [G41](G41-giving-up-a-move-splits-the-gateways.md) found it while trying to break that.

**How it showed.** A move with `--accept-loss` passed while the store was stopped on another host. That store was started again, against the command's warning, beside a gateway with its old configuration. The gateway answered from the store, while the others were on PostgreSQL.

**Cause.** Only the seal kept such a gateway from serving. That move makes none, and stores that are restored onto empty disks from an earlier backup have none.

**Fix.** Each gateway on external storage tells the others so, twice a second. One on the built-in stores then closes its ports, logs why, and keeps a file that stops it at later starts too.

**What is left.** Until it is told, that gateway and its stores hold the same bytes as if there had been no move, so nothing can stop them. To have every gateway wait for all the others before it serves would stop the cluster whenever one is down. Nor is a gateway on an earlier database told. The move stops that database if it can.

**Test.** "a gateway is left behind", in `TestExternalStorage`. "a gateway is left behind, alone" is expected to fail.

**Cost.** On external storage, each gateway makes two small calls a second to each other.
