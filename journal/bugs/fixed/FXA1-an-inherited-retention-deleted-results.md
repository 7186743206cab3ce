# FXA1. A move on several hosts deleted results by a stale retention

**Found by** an independent test of the fix of [KNO18](KNO18-a-new-cluster-dropped-the-retention.md), which had caused it. No release had it.

**How it showed.** The retention had been lengthened on the hosts alone, and the stores were lost. The new cluster took the old folder's short one, and deleted all 10 results.

**Cause.** `restore` lengthened the retention in the operator's folder, but the nodes' folders were on their hosts already.

**Fix.** `restore` mends nothing. It refuses, wherever it has cluster.json, and names the `--retention` with which to lay the cluster out.

**Test.** `TestANewClusterKeepsTheSettings`. The finder's script failed before, and now ends at that refusal.

**Cost.** In that case the operator runs `init` again.
