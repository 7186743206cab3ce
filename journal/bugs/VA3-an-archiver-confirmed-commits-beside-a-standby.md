# VA3. An archiver confirmed commits beside a standby that hung

An independent test of the fixes found it.

**How it showed.** With `ANY 1 (*)`, `pg_receivewal --synchronous` and a role without `pg_read_all_stats`, three accepted requests were lost in a failover.

**Cause.** The fix for EX7 refused a matched sender only if it was logical.

**Fix.** It refuses a known archiver too. For one of another name it counts: a commit is refused if `*` matches a stranger, and more sessions may confirm it than the URL has standbys. Such a cluster can't work while all is well, so it is mended before any standby hangs. Since [YX2](YX2-one-more-standby-stops-every-commit.md), a listed standby's having the commit takes the place of that refusal.

**Left.** A URL with one address gives nothing to count. All that such a role sees of a sender is its name, its user and its database, and an archiver's can be a standby's. Refusing `*` there would stop every cluster that has named its only standby and reaches it through a proxy. Nor do the nodes stop for a base backup, whose stream `*` also matches. The grant closes both, and so does naming the standbys.

**Test.** `TestOnlyAServerThatCanTakeOverCountsAsAStandby`, and `TestAnArchiverOfAnyNameIsNoStandby`, whose case of one address is expected to fail.

**Cost.** Behind one address, a known archiver stops the cluster until it names its standbys, or gives the grant.
