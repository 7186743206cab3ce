# YX2. One more standby stopped every commit

**Found by** an independent test of the fixes to external storage.

**How it showed.** With `ANY 1 (*)`, two hosts in the URL and no `pg_read_all_stats`, the operator added a standby that has a name. Every call got 503, and `status` named the remedy. 0.2.0 went on.

**Cause.** [VA3's fix](VA3-an-archiver-confirmed-commits-beside-a-standby.md) took a follower that the URL can't account for as a possible archiver, and refused to commit. To such a role the two look alike.

**Fix.** Where it refused, it now looks for the commit on the listed standbys (`postgres/listed.go`). So does it beside a known archiver or a subscriber. The state's row has the counter of the last commit and the start of the server that made it. A standby whose row has this server's start, and at least this counter, has the commit.

The refusal had also made the operator mend such a cluster while all was well. Now it runs on, and when its standby goes the archiver is the one follower that the URL allows for. So the state keeps the most followers that any process has counted, and the doubt outlasts a restart.

| Option | Why not |
|---|---|
| Undo VA3's fix | An archiver's word then loses accepted requests, which is worse than a stop |
| Ask the listed standbys for their positions | One that follows a newer primary has a later position without the commit, and the role can't see its timeline |
| Ask them whenever `*` matches a name | Debian names every server. An ordinary cluster would then stop whenever its nodes can't reach a standby |
| Refuse `*` without the grant at `init` | It would refuse most sound clusters |

**Tests.** `TestAFollowerThatTheURLLacksStopsNoCommit`. `TestAStandbyOfANewerPrimaryShowsNoCommitOfTheOldOne` fails if the server's start is not compared. `TestAnArchiverOfAnyNameIsNoStandby` used to expect the refusal. It now expects no answer while the standby hangs, and a refusal by a new process once the standby is gone.

**Cost.** Only such a cluster pays: a session on each host, and a query and the standby's replay for each commit. It stops while no listed standby answers, though an unlisted one may have the commit. Listing every standby, naming them or giving the grant ends that.
