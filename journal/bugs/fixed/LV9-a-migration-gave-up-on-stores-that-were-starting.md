# LV9: a migration gave up on stores that were starting

A run of `make test` on crowded cores found it.

**How it showed.** `store migrate` ended with "this store is not voting", just after it had started the stores.

**Cause.** `PutTwin` asked each store once, where the client's other calls wait for a majority. Why two stores were not voting then was not traced.

**Fix.** It asks again until its context ends.

**Test.** `TestAClusterOfTheFirstReleaseIsMigrated` showed it, only on starved cores. No test forces it.

**Cost.** None.
