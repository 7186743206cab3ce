# ADM1. A restore on several hosts undid an erasure and a private list

**Found by** an independent test of the operator's tools, in stage 1.

**How it showed.** After the last backup a tenant was erased, and a model made private, through a gateway. A restore on the stores' own hosts undid both, and said that it kept them.

**Cause.** `restore --for-hosts` read the operator's copies of the restrictions, but passed only keys and tokens on. Each host then decided for itself, from a machine that had none of those copies.

**Fix.** One function settles a restore's terms: the check of the old cluster, the later restrictions, the keys and the tokens. A restore on one machine runs it, and so does `--for-hosts`, which writes all of the terms to cluster.json.
The guide now asks for that step in every restore on several hosts.

**Test.** `TestTheStoresHostsGetWhatTheOperatorsMachineKnows`, which failed before.

**Cost.** cluster.json has a second copy of the revocations. A host can't tell that the step was left out of a restore of the cluster's own backup.
