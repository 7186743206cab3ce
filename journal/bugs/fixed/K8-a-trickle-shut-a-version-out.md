# K8: a trickle of requests for some versions shut another out for good

**Who found it.** The documents admitted the limit, and an independent review of 09d26a3 reproduced it in the simulator.

**How it showed.** The provers had the memory for three of four versions. One tenant asked for three of them once in 5 s. Another had all 1,200 of its requests for the fourth refused, in 20 minutes, beside provers that were 9% busy.

**Cause.** Any request kept a loaded version ahead of one that was waiting, however long that had waited.

**Fix.** The versions take turns (`catalog/turns.go`). One that is still asked for after a deadline of being shut out is next. As many as it needs the room of, the longest in use first, get no more headroom. They finish what was accepted and make way. A turn lasts at least a deadline, even with no request, so a client that backs off does not miss it.

**Tests.** `TestATrickleForSomeVersionsShutsNoOtherOut` and `TestSeveralVersionsMakeWayForALargeOneThatIsSeldomAskedFor`, in `internal/role/scheduler/plan`.

**Cost.** Where the provers can't hold every version in use, each is now refused for a part of the time, and the provers load a version every deadline or so. In the first test each tenant has under a third refused. Only more memory cures that, and `status` says so.
