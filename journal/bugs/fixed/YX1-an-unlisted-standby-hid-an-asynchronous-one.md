# YX1. An unlisted standby hid an asynchronous one

**Found by** an independent test of the fixes to external storage.

**How it showed.** The URL listed the primary and an asynchronous standby, but not the synchronous one. `status` said redundant, and a failover to the listed standby lost five accepted requests.

**Cause.** The check compared only the numbers of listed and of synchronous standbys.

**Fix.** Each listed standby is asked for its name, and needs a synchronous session of that name to itself.

**Test.** `TestAListedStandbyThatIsAsynchronousIsRefused`.

**Cost.** None. A role without `pg_read_all_stats` can't see the name, so it still only counts. `cluster_name` is no substitute: Debian gives every server the same one, and `application_name` overrides it.
