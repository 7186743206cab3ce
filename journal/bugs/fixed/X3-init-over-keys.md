# `init` and `up` overwrote the keys of a cluster whose `cluster.json` was elsewhere

**How it showed.** On a gateway's host, `up` replaced the running gateway's keys with a new cluster's. In an operator's folder, `init` replaced 19 files, among them the only `ca.key`.

**Cause.** `Init` looked only for `cluster.json` and for a store's archive, and took any error for their absence.

**Fix.** It refuses a folder that holds any key or configuration of a cluster, or that it can't read, and two runs take turns. That alone would have made an interrupted `init` need an operator. So it first writes `cluster.json.unfinished`, which becomes `cluster.json` in one step. That file also keeps the cluster's identity: before, a second `init` was refused by the database that the first had founded.

**Test.** `TestInitOverwritesNothingOfAnotherCluster` and `TestAnInterruptedInitCanBeRunAgain` in `internal/node/deploy`.

**Cost.** None.
