# Z1b. Readiness waited for a dead store

**How it showed.** With one store paused, `/v2/health/ready` took 2.002 s in place of 0.004. A balancer with a timeout of 2 s would have dropped every gateway.

**Cause.** It used the same survey as `status`, which waits for every store.

**Fix.** `Store.Ready` stops waiting once a majority have answered that they are.

**Test.** `TestReadinessWaitsForNoStoreThatAMajorityCanDoWithout`, and the scene `minority` of `test/promises/left-behind.py`.

**Cost.** None.
