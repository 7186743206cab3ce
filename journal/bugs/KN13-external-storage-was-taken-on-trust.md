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

**In 0.3.1 the loss is cured for a standby.** A standby that lies, listed or not, can only make the database lose commits. The bucket's markers expose that, and a go-on now brings back [open work](../copies-of-open-work.md) as well as every result and revocation.
What such a loss still costs is a stop until the go-on, and the switches and new tokens of the lost moments. `TestOpenWorkOutlastsTwoLossesOfItsDatabase` plays the lost commits, though not by cutting a standby's power.

A flag, without which `init` refuses a standby that the URL leaves out, was weighed and not built. It would refuse every database behind one address, as behind PgBouncer, which the guide allows. Those operators would add the flag, and nothing more would have been checked.
The primary names a standby's host and not its port, so a node can't ask the standby itself without sending its password to addresses that nobody gave it. The marked test therefore stays.

**No fix is possible for the rest.** Take a disk or a bucket that confirms a write in 5 µs and has synced it, and one that confirms as fast and has not. Until the power fails, both give the same answer to every call, reads included.
So the nodes do the same in both runs, and in the first they must answer 202. More copies only raise the number that must lie. On PostgreSQL and S3 a result is now lost only if the bucket lies, and open work only if the database does too.
