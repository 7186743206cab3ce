# Two kinds of database whose commits waited for no standby passed as replicated

**How it showed.** An independent review found it. A lone server with `synchronous_standby_names` set and `max_wal_senders` at 0 passed as redundant. So did one that was given the setting while its checkpointer was held up.

**Cause.** A gateway trusted the setting. PostgreSQL skips the wait if it can have no senders, and until the checkpointer has read the setting.

**Fix.** The first is refused. For the second, the first fix waited after each commit until a synchronous standby's position had passed it. An independent review broke that twice. PostgreSQL shows the position only to a role with `pg_read_all_stats`, so for any other a connected standby was enough. And one standby passed where the setting asked for two. Now the standbys are counted. A role without the grant can still see what its own sessions wait for. So after each reload of the settings a gateway makes empty commits on one connection and watches from another, and serves only once it has seen one wait for a standby. If it sees none, it refuses, and names the grant.

A second review broke that for a role without the grant. A checkpointer that is late with a reload reads the file as it is then. If that has since been changed to name no standby, and has not been reloaded again, commits stop waiting, and no session can see why. So such a role now also watches an empty commit after every transaction, and confirms the transaction only once that commit has been seen to wait and has ended. `standby.go` has the argument. The server repeats the looks itself, since a wait can be much shorter than a round trip.

Three other ways were weighed. Seeing the transaction's own commit wait proves nothing, since the late reload releases it with no warning. A replication slot shows any role a standby's position, but not whether that standby is synchronous, and a standby need not have one. Demanding the grant would have shut out the databases whose owners can't give it.

**Test.** `standby_test.go` in `internal/storage/store/external`. The last case is `TestACommitThatDidNotWaitIsRefusedAfterALateReloadWithNoSightOfTheStandby`.

**Cost.** Without the grant, each transaction takes a second connection and a second wait for the standby, and keeps a core of the database busy until that wait begins. On two cores with a local standby, the median of 1,000 reads went from 2.3 ms to 5.1 ms. With the standby held up for 300 ms, as in X4, all 450 submissions were still accepted and none was late. Such a role serves nobody from when a standby is first named until the checkpoint in progress ends. A failover beside a deposed primary may take longer, perhaps because both connections must be to the new one. On two cores, acceptance stopped for about 54 s and 52 s in two runs of that fault, and for 36 s in one run without the fix, which is too few to be sure. With the grant there is no cost. This fix also had a healthy database called unsafe, which is [X31](X31-a-fast-standby-was-called-unsafe.md).
