# FA1 to FA3. The wait for a replay credited an archiver, and stopped sound clusters

An independent test of [YX2's fix](YX2-one-more-standby-stops-every-commit.md) found all three. Each needs `*` in `synchronous_standby_names`, and a role without `pg_read_all_stats`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| FA1 | A standby came, replayed a commit and failed while the gateway was paused. From then on the gateway took an archiver's word alone, and a failover lost five accepted requests | It looked at the followers before the wait and some time after, and saw only the archiver | The server looks, in the statement that follows the commit. A follower must be alone for three such commits in a row |
| FA2 | An archiver with a name of its own connected first, and every call got 503 | It had the only synchronous place, so no replay ended a wait | With several followers, the listed standbys are asked first, for a second |
| FA3 | A report held up the only standby's replay, and a gateway that restarted served nothing | Each process had to see one replay | The state's row names the session that has been shown to be a standby's |

**Left.** Behind one address, an archiver in the only synchronous place stops all calls, and rightly, since no standby is synchronous. A named standby with a `recovery_min_apply_delay` can't be the only one. `status` names the grant that ends both.

**Tests.** `TestAnArchiverGetsNoCreditForAStandbyThatCameAndWent`, `TestAnArchiverInTheSynchronousPlaceStopsNoCommit` and `TestAnUnlistedStandbyConfirmsAloneThoughItsReplayIsHeldUp`.

**Cost.** With several followers, one of them named, each commit may take a query on every listed host.
