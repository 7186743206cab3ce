# OPS1. A late manifest hid a later backup

**Found by** an independent test of the operator's tools.

**How it showed.** Two runs of `backup` to one bucket overlapped, and the earlier one wrote its manifest last. Both exited 0. `restore` took the earlier, so confirmed results answered 404, and their IDs were free.

**Cause.** The manifests were ordered by the bucket's dates, which say nothing of their ledgers. The next writer went on from the same wrong one, and a sweep would have deleted the fuller.

**Fix.** A manifest has its ledger's position, and the latest position wins among one signer's. For manifests of 0.3.0 the ledgers are read. A sweep deletes no later backup whose lock has ended. [The journal](../../a-backup-is-what-a-restore-reads.md) has the options.

**Test.** In `TestALockedBackup`: `passes over a late manifest`, `outlasts a clock that is set back`, `orders the first format by ledgers` and `is not swept by a stale writer`. `TestEveryBackupThatExitsZeroCanBeRestored` plays it on real processes.

**Cost.** Opening a backup reads up to 32 manifests, and their ledgers too if all are of 0.3.0. The manifest has format 2, which 0.3.0 refuses.
