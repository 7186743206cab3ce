# EXT7. A backup beside a crash of PostgreSQL stopped the cluster

**Found by** an independent test of external storage.

**How it showed.** The primary failed one write, and recovered with nothing confirmed lost. Every call then got 503 until an operator ran `store go-on`.

**Cause.** A backup took its snapshot for durable once "the same server" had made a later commit, and knew a server by the time of its start. That time survives the crash of a backend, and unflushed commits don't.
So the backup marked a head that the database no longer had. The copy of the surviving jobs, and the remains of a lost segment, rested on unconfirmed snapshots too.

**Fix.** `DurableSnapshot` confirms a snapshot by a flush on its own connection, as a commit is confirmed. A crash ends that connection. All three use it.

**Test.** `TestABackupHasNoCommitThatACrashOfABackendUndoes` failed before the fix.

**Cost.** One flush and one small transaction more for each such snapshot.
