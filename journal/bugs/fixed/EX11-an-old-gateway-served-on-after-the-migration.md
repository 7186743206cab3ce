# EX11. A gateway of 0.1.0 served on after the migration

**Found by** an independent test of external storage.

**How it showed.** A gateway that the migration could not reach kept running, and answered 404 for every result.

**Cause.** The migration left tables that 0.1.0 could use, with an index of hashed IDs in which it found nothing.

**Fix.** Before it changes anything, the migration writes a field of the database's state that 0.1.0 [can't parse](../../older-programs.md). That release reads the state before every answer, so it answers 503 from then on.

**Test.** `TestAGatewayThatTheMigrationCannotReachStopsAnswering`.

**Cost.** None.
