# KNO4. A locked backup that lacked results passed

**Found by** an independent test of what the docs admitted.

**How it showed.** The bucket lost a pack while the cluster had every result. Two more updates and a restore exited 0, and half of the results then got 503.

**Cause.** An update looked at an old pack only when its lock was due, and never read it. A restore checked nothing, and `fsck` took no bucket.

**Fix.** `backup`, `fsck` and `restore` call one function, `Manifest.Judge`. For a bucket it looks for every object in listings, and reads a GiB. An update copies again whatever is gone: a pack, stubs, a model's blob, the index, a list or the ledger. A follower checks beside its updates. [The journal](../../a-backup-is-what-a-restore-reads.md) says what is left.

**Test.** In `TestALockedBackup`: `mends any object that is lost`, `mends any object that is damaged`, `finds a loss beyond its sample`, `is mended as it is followed` and `names a damaged last manifest`.

**Cost.** Each run and each restore lists the bucket, and reads up to a GiB. A restore of a backup with any loss needs `--accept-loss`.
