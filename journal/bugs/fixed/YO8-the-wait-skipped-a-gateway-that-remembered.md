# YO8. The wait after a full stop skipped a gateway that remembered

An independent test of the operator's tools found this hole in KN2's fix. No release had that fix.

**How it showed.** All the stores went back to a snapshot, and the nodes that returned first had empty disks. The gateway with the latest mark had first run after the snapshot, so nothing waited for it, and an ID got a second outcome. A snapshot from before the upgrade from 0.2.0 did the same.

**Cause.** The list of the nodes that had run came from the very state that may have gone back.

**Fix.** The wait is for every gateway and scheduler in the roster, once the incarnation has a segment. Without that condition, a new cluster, or one restored after the loss of a site, would take no work until every node had started.
A disk that 0.2.0 left counts as one that remembers, so that an upgrade does not wait for a node that is down.

**Test.** `TestAfterAFullStopNodesWithEmptyDisksWaitForOneThatTheStoresHaveNeverMet`, in `test/storage`.

**Cost.** After a full stop in which no gateway or scheduler has kept its disk, one that was never started must be started or revoked.

**What is left.** A snapshot from before an incarnation's first segment still hides a node that first ran after it. Such stores are just like those of a cluster that is new.
