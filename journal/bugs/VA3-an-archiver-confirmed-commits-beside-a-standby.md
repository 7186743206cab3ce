# VA3. An archiver confirmed commits beside a standby that hung

An independent test of the fixes found it.

**How it showed.** With `ANY 1 (*)`, `pg_receivewal --synchronous` and a role without `pg_read_all_stats`, three accepted requests were lost in a failover.

**Cause.** The fix for EX7 refused a matched sender only if it was logical.

**Fix.** It refuses a known archiver too.

**Left.** Such a role can't tell an archiver of another name from a standby. And it does not stop for a base backup, whose stream `*` also matches. The grant closes both.

**Test.** `TestOnlyAServerThatCanTakeOverCountsAsAStandby`.

**Cost.** Such a cluster stops until it names its standbys, or gives the grant.
