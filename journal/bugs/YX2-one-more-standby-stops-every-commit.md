# YX2. One more standby stops every commit

**Found by** an independent test of the fixes to external storage. It is still open.

**How it showed.** With `ANY 1 (*)`, two hosts in the URL and no `pg_read_all_stats`, the operator added a standby that has a name. Every call got 503, and `status` named the remedy. 0.2.0 went on.

**Cause.** [VA3's fix](VA3-an-archiver-confirmed-commits-beside-a-standby.md) takes a follower that the URL can't account for as a possible archiver. To such a role the two look alike.

| Option | Why not |
|---|---|
| Undo that fix | An archiver's word then loses accepted requests, which is worse than a stop |
| Ask the listed standbys for their positions at each commit | One that follows a newer primary has a later position without the commit, and the role can't see its timeline. That is just the failover in which the word matters |
| Refuse `*` without the grant at `init` | It would refuse most sound clusters, to spare a few a later stop |

None was built. The guide gives the order: list the standby, name it, or give the grant, before it starts.

**Test.** `TestAStandbyThatTheURLLacksStopsNoCommit` is expected to fail.
