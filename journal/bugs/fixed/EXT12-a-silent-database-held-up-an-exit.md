# EXT12. A scheduler took 43 s to stop beside a silent database

**Found by** an independent test of external storage.

**How it showed.** With a request in hand and the primary silent, a scheduler exited 43.7 s after SIGTERM. The promise is 30 s.

**Cause.** After draining, the node closed its pool, which waited 15 s for the answers to pgx's requests to cancel.

**Fix.** Closing waits for one second at most. The server ends the sessions by itself.

**Test.** `TestASilentDatabaseHoldsUpNoExit` failed before the fix.

**Cost.** None.
