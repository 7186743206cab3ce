# VA3. An archiver confirmed commits beside a standby that hung

An independent test of the fixes found it.

**How it showed.** With `ANY 1 (*)`, `pg_receivewal --synchronous` and a role without `pg_read_all_stats`, three accepted requests were lost in a failover.

**Cause.** The fix for EX7 refused a matched sender only if it was logical.

**First fix.** It refused a known archiver too. For one of another name it counted, and refused a commit if more might confirm it than the URL had standbys. That stopped sound clusters ([YX2](YX2-one-more-standby-stops-every-commit.md)), and a URL with one address gave nothing to count.

**Fix.** A commit that a follower of an unknown name may confirm must be replayed, which `pg_receivewal` and `pg_basebackup` never report. YX2's page has the rest, and the cost. An archiver still counts if the setting names it, or if it calls itself `walreceiver`.

**Left.** An archiver that reports a position of replay can't be told from a standby, even with the grant. The first fix's count caught one, for a role without the grant and a URL with every host. By its source, WAL-G's `wal-receive` may be such an archiver, though it reports only whole files of 16 MB. We did not run it. `TestAnArchiverThatClaimsToReplayIsNoStandby` is expected to fail.

**Tests.** `TestOnlyAServerThatCanTakeOverCountsAsAStandby` and `TestAnArchiverOfAnyNameIsNoStandby`. The latter used to expect the refusal while all was well. It now expects no answer while the standby hangs or is gone, with one address or two.

**Cure, in 0.3.0.** [One rule](../../strict-postgres.md) replaced the guessing: `*` is refused, and only a named standby that is seen to have flushed a commit confirms it. `TestAnArchiverThatClaimsToReplayIsNoStandby` passes.
