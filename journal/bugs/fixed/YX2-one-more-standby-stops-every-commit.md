# YX2. One more standby stopped every commit

**Found by** an independent test of the fixes to external storage.

**How it showed.** With `ANY 1 (*)`, two hosts in the URL and no `pg_read_all_stats`, the operator added a standby that has a name. Every call got 503, and `status` named the remedy. 0.2.0 went on.

**Cause.** [VA3's fix](VA3-an-archiver-confirmed-commits-beside-a-standby.md) took a follower that the URL can't account for as a possible archiver, and refused to commit. To such a role the two look alike.

**Fix.** An archiver replays nothing, and most say so. So a commit that a follower of an unknown name may confirm waits with `synchronous_commit = remote_apply`, and nobody is counted. A follower that has confirmed such commits alone is a standby, and is not asked again. [FA1 to FA3](FA1-an-archiver-was-taken-for-a-standby.md) were faults of this fix.

A subscriber does report what it applies, and an archiver may hold the only synchronous place. Beside either, the nodes look for the commit on the listed standbys (`postgres/listed.go`). The state's row has the counter of the last commit and the start of the server that made it. A standby whose row has this server's start, and at least this counter, has the commit.

| Option | Why not |
|---|---|
| Undo VA3's fix | An archiver's word then loses accepted requests, which is worse than a stop |
| Ask the listed standbys for their positions | One that follows a newer primary has a later position without the commit, and the role can't see its timeline |
| Read the state's row on them whenever the URL can't account for the followers | We built this first. It had to keep the count in the database, since the follower that goes may be the standby. It still stopped while only an unlisted standby was up, and missed an archiver that came while a standby was away |
| Refuse `*` without the grant at `init` | It would refuse most sound clusters |

**Tests.** `TestAFollowerThatTheURLLacksStopsNoCommit` and `TestAnUnlistedStandbyConfirmsAloneThoughItsReplayIsHeldUp`. `TestAStandbyOfANewerPrimaryShowsNoCommitOfTheOldOne` fails if the server's start is not compared.

**Cost.** Only a role without the grant pays, and only if the setting has `*` or matches a subscriber. With several followers, one of them named, each commit waits for a replay. A query on the standby can hold that up for `max_standby_streaming_delay`. With one named standby, only the first few commits after that connects do. Beside a subscriber or a known archiver, each commit also takes a query on every listed host.
