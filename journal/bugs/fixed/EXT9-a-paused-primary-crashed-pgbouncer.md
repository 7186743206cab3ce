# EXT9. A paused primary crashed PgBouncer

**Found by** an independent test of external storage.

**How it showed.** The primary was silent for 20 s. PgBouncer 1.18 exited, and the cluster was down until it was started again.

**Cause.** pgx asks the server to cancel each call that is given up, and hangs up on that request after 15 s. PgBouncer before 1.20.1 has a fault that this triggers.

**Fix.** A request to cancel now waits for up to ten minutes. To refuse such a PgBouncer would have stopped those who run Debian 12's. To send no request would leave commits waiting on a primary that has no standby.
A process that exits during the silence still hangs up, and only a later PgBouncer outlasts that.

**Test.** `TestPgBouncerOutlastsASilentDatabase` failed before the fix.

**Cost.** Each call that was given up keeps two sockets until the server answers.
