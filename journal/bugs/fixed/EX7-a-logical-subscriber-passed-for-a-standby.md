# EX7. A logical subscriber passed for a synchronous standby

An independent test of external storage found it.

**How it showed.** With `synchronous_standby_names = '*'`, the only standby down and another application's subscription running, every request got 202. All were lost in the failover. `pg_receivewal` did the same.

**Cause.** PostgreSQL lets any reader of its log confirm a commit, and we counted every one.

**Fix.** A sender that is connected to a database never counts. One that replays nothing counts only if the setting names it. Where such a sender has the synchronous place, the standby next in line must have the commit. A role without `pg_read_all_stats` sees no positions, so it refuses to commit while the setting matches a subscriber, and knows archivers only by their usual names.

**Test.** `TestOnlyAServerThatCanTakeOverCountsAsAStandby`.

**Cost.** A cluster whose role lacks the grant, and whose setting matches a subscriber, stops until one of the two is changed, unless [its URL lists a standby](YX2-one-more-standby-stops-every-commit.md).
