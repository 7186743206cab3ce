# KN13. External storage was taken on trust

An independent reading of the documents collected these admissions.

**How it showed.** Nothing checked a standby's settings, `--replicated-disks`, or that the bucket syncs. `store go-on` took a segment's word for its parent, and so could replace a result that had been shown.

**Cause.** The nodes asked only the primary. And a child's header is written before its parent is marked, so it may follow a commit that the database then lost.

**Fix.** `init` and `restore` refuse a listed standby that has `fsync` off, or any at all while `synchronous_standby_names` is empty, as `--replicated-disks` allowed. `status` checks that every 10 s. A child decides between rivals only if it is marked or has a child itself. Otherwise the go-on refuses, and says why.

**Left.** No client can see whether disks are replicated, or whether a bucket syncs: both answer the same either way, until the power fails. Results that a replica of the bucket never got exist nowhere else, unless a backup has them.

**Tried for a standby that the URL leaves out.** With `pg_read_all_stats`, the primary shows how long each standby takes from writing to flushing. On a disk the median of 40 commits was 522 µs with `fsync` on, and 10 with it off. On storage that flushes at once, for which we used memory, it was 5 and 7. So that test would refuse a sound standby with a fast disk. Refusing every such standby would stop the clusters that reach their database through one address.

**Test.** `TestAListedServerThatCouldLoseACommitIsRefused` and `TestGoOnTakesNoRivalOnTheWordOfAnUncommittedChild`. `TestAStandbyThatTheURLLeavesOutNeedsFsyncToo` is expected to fail.

**Cost.** Each gateway logs in to each listed host every 10 s, while its health is asked for.

**In 0.3.0** what is left is stated as [a limit](../limits.md).
