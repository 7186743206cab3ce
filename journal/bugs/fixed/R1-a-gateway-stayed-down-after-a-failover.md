# R1. A gateway stayed down after a failover, and filled the database's disk

**How it showed.** `make run-external` got no result for four minutes in `keep-deposed-primary`. A gateway that could reach the new primary answered 503, saying that no commit was seen to wait for a standby. The new primary's disk took 3.8 GB meanwhile. Release 0.1.0 has the same code.

**Cause.** A role without `pg_read_all_stats` uses two connections: one commits, and the other watches it wait. The pool had made the watcher just before the failover, and the committer just after. So the old primary was asked about a session of the new one.
That error closed neither connection, and the pool handed out the same two again. Each try padded its commits with 16 MB.

**Fix.** Each connection notes when its server started. If the two differ, the pool drops its connections. That also keeps a session of the old primary with the same process ID from being taken for the committer.

**The rest, in 0.2.1.** A server whose commits really don't wait, because its checkpointer is held up, still got that padding on each try. Each process now pads at most once a minute there ([XS2](XS2-a-busy-process-called-a-sound-database-unsafe.md)), as `TestCommitsThatDoNotWaitDoNotFillTheLog` shows.

**Test.** `TestAPoolThatSpansTwoPrimariesStartsAfresh`.
