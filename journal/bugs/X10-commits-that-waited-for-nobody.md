# Two kinds of database whose commits waited for no standby passed as replicated

**How it showed.** A lone server with `synchronous_standby_names` set and `max_wal_senders` at 0 passed as redundant. So did one that was given the setting while its checkpointer was held up.

**Cause.** A gateway trusted the setting. PostgreSQL skips the wait if it can have no senders, and until the checkpointer has read the setting.

**Fix.** In part. The first is refused. For the second, the first fix waited after each commit until a synchronous standby's position had passed it. An independent review broke that twice. PostgreSQL shows the position only to a role with `pg_read_all_stats`, so for any other a connected standby was enough. And one standby passed where the setting asked for two. Now the standbys are counted. A role without the grant can still see what its own sessions wait for. So after each reload of the settings a gateway makes empty commits on one connection and watches from another, and serves only once it has seen one wait for a standby. If it sees none, it refuses, and names the grant.

A second review found what is left, for a role without the grant. A checkpointer that is late with a reload reads the file as it is then. If that has since been changed to name no standby, and has not been reloaded again, commits stop waiting, and no session can see why. With the grant they are still refused. Two ways to close it have not been built: to demand the grant, or to watch a further commit wait after each one, which would at least double the time of every call.

**Test.** `standby_test.go` in `internal/store/external`. `TestACommitThatDidNotWaitIsRefusedAfterALateReloadWithNoSightOfTheStandby` is expected to fail.

**Cost.** Without the grant, a process makes a few empty commits when it starts and after a failover, and on each connection after a reload. It serves nobody from when a standby is first named until the checkpoint in progress ends.
