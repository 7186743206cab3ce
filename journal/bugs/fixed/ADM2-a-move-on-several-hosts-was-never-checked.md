# ADM2. A move on several hosts was never checked

**Found by** an independent test of the operator's tools, in stage 1.

**How it showed.** Each host refused even a whole backup, since it lacked the old cluster's folder. So `--accept-loss` was the only way on, and a stale backup then lost 10 confirmed results.

**Cause.** The check ran on the hosts, and not in `--for-hosts`, which runs where the old folder is.

**Fix.** The check is one of the terms of [ADM1](ADM1-a-restore-on-several-hosts-undid-an-erasure.md). A host believes the note for that very backup.

**Test.** `TestTheStoresHostsGetWhatTheOperatorsMachineKnows`, which failed before.

**Cost.** `--for-hosts` needs `--accept-loss` if the old cluster is gone.
