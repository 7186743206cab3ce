# VA6. A listed asynchronous standby passed

An independent test of the fixes found it.

**How it showed.** `synchronous_standby_names` named one standby, and the URL also listed another. `init` exited 0, and `status` said `redundant`. A failover to that one could lose accepted requests.

**Cause.** The check asked only whether the setting was empty.

**Fix.** It counts. The URL may have no more standbys that receive a log than the primary has standbys which the setting matches. Comparing names would need `pg_read_all_stats`, and counting needs no grant. `init` waits 12 s before it refuses, since Patroni names a new standby only in its next round.

**Test.** `TestAListedStandbyThatIsAsynchronousIsRefused`.

**Cost.** A cluster whose failover tool never promotes its asynchronous standby was safe, and is not `redundant` either until it names that one too. With Patroni that takes `synchronous_mode: quorum`, as the guide says.
