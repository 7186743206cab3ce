# Two kinds of database whose commits waited for no standby passed as replicated

**How it showed.** A lone server with `synchronous_standby_names` set and `max_wal_senders` at 0 passed as redundant. So did one that was given the setting while its checkpointer was held up.

**Cause.** A gateway trusted the setting. PostgreSQL skips the wait if it can have no senders, and until the checkpointer has read the setting.

**Fix.** The first is refused. After each commit, a gateway waits until a synchronous standby's position has passed it. **What is left:** PostgreSQL shows that position only to a role with `pg_read_all_stats`. Without it, a gateway can require only that some standby is connected. We found no other sign of the checkpointer's state that such a role may read. To require the grant would close this, and refuse every database that lacks it.

**Test.** `standby_test.go` in `internal/store/external`. Its last test shows what is left, and is expected to fail.

**Cost.** With the grant, an answer may also wait for the standby to confirm another gateway's next commit.
