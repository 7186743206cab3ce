# SS21. A go-on lost a race with the stores' own round

**Found by** `TestAFailingDiskDoesNotLetTwoStaleLogsStart`, on starved cores.

**How it showed.** `store go-on` failed with "claimed by another round", which told the operator nothing.

**Cause.** Stores with no quorum keep convening rounds. They begin none once they hear of the operator's, but one that was under way spoiled it.

**Fix.** The command tries again, unless it has begun the new incarnation.

**Test.** `TestAGoOnOutlastsARoundThatOvertakesIt`.

**Cost.** None.
