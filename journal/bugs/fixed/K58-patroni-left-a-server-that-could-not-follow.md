# K58: Patroni left a server that could not follow

`make check-external` found this. It is a fault of the servers that the checker runs, and not of sliceproof.

**How it showed.** After the fault `return-with-old-disk`, the checker waited four minutes for two standbys, and gave up. The cluster served throughout, on one.

**Cause.** Patroni ran the old primary's crash recovery alone, which wrote a record of its own into a timeline that had gone on. `pg_rewind` then found nothing to undo, since the timelines fork later than that. The server could never replay the leader's log.

**A fix that failed.** We first asked Patroni whether the server was a standby. It says so for a moment even of one that is stuck.

**Fix.** If the server has not replayed the leader's log within a minute, the checker clones it anew, as an administrator would. The guide now says so. It still demands two standbys afterwards, and all that it demands of sliceproof is unchanged.

**Test.** `make check-external`.

**Cost.** PostgreSQL's own servers can need an administrator after this fault.
