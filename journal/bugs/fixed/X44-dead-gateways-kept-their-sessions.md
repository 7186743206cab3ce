# X44. The database kept a dead gateway's sessions

An independent review suspected this bug, and a test confirmed it.

**How it showed.** A gateway's connections went silent without being closed, as when its host loses power, and PostgreSQL kept the sessions. By default it would for over two hours, and behind a relay for good. A gateway has up to 16, so a few such losses could use up `max_connections`.

**Cause.** Only a session in the midst of a transaction had a timeout.

**Fix.** Each session asks the server to end it after 30 s of idleness, or of silence at the level of TCP. A gateway closes its own idle connections sooner.

**Test.** `TestADeadGatewaysSessionsMakeRoom`, in `internal/storage/store/external`.

**Cost.** One more statement for each connection, and a connection that has been idle for 15 s is made again. PostgreSQL before version 14 has only the timeouts of TCP.
