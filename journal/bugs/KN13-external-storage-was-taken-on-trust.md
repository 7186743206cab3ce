# KN13. External storage was taken on trust

An independent reading of the documents collected these admissions.

**How it showed.** Nothing checked a standby's settings, `--replicated-disks`, or that the bucket syncs. `store go-on` took a segment's word for its parent, and so could replace a result that had been shown.

**Cause.** The nodes asked only the primary. And a child's header is written before its parent is marked, so it may follow a commit that the database then lost.

**Fix.** `init` and `restore` refuse a listed standby that has `fsync` off, or any at all while `synchronous_standby_names` is empty, as `--replicated-disks` allowed. `status` checks that every 10 s. A child decides between rivals only if it is marked or has a child itself. Otherwise the go-on refuses, and says why.

**Left.** No client can see whether disks are replicated, or whether a bucket syncs: both answer the same either way, until the power fails. Results that a replica of the bucket never got exist nowhere else, unless a backup has them.

**Test.** `TestAListedServerThatCouldLoseACommitIsRefused` and `TestGoOnTakesNoRivalOnTheWordOfAnUncommittedChild`.

**Cost.** Each gateway logs in to each listed host every 10 s, while its health is asked for.
