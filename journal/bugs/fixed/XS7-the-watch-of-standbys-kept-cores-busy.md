# XS7. The watch of standbys kept the database's cores busy

Runs under load found it. The fix for [XS2](XS2-a-busy-process-called-a-sound-database-unsafe.md) had made it worse.

**How it showed.** Without `pg_read_all_stats`, PostgreSQL's sessions took about ten cores of a machine that ran several clusters, and commits were 10 to 60% slower than in 0.2.0.

**Cause.** The watching session looked at the committing one 200,000 times with no pause. So it took a core for as long as a flush lasted, and on a crowded server it took that core from the commit that it waited for.

**Fix.** It sleeps for a millisecond before each look. A very short wait can fall between two looks, so the log is padded only after 10 ms.

**Test.** `TestTheWatchKeepsNoCoreBusy`. One whole watch took 1,340 ms of processor time, and now takes 30.

**Cost.** None was measured. Four callers committed for 4 s on three shared cores, twice each way, in turn:

| Storage | Median commit, before | After | Sessions' processor time for each, before | After |
|---|---|---|---|---|
| A disk | 12.4 and 13.3 ms | 9.4 and 8.6 | 5.6 and 5.7 ms | 3.1 and 2.9 |
| Memory | 9.0 and 9.3 ms | 7.6 and 7.0 | 4.2 and 3.9 ms | 2.8 and 2.6 |

On a server with idle cores, a commit may wait a millisecond or two longer to be seen.
