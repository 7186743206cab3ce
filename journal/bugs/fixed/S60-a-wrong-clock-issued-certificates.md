# S60: a wrong clock on the operator's host could stop the cluster

**Who found it.** An independent review, by reading, and an independent tester, as O3.

**How it showed.** With the clock two days ahead, `keys replace certificates` wrote certificates that were not valid until the next day. Every node takes what its `keys.json` holds, and could then make no new connection.

**Cause.** A certificate is dated by the operator's clock, which nothing checked.

**Fix.** Every command that issues one for an existing cluster first reads the gateways' clocks, and refuses if most of those that answer are over 12 hours from its own. That call checks the gateway's chain at the time when the chain began,
so it works however wrong the clock is, and when the certificates have expired.
With no gateway running there is nothing to compare with. So a running node also refuses to give up a valid certificate for one that its own clock says is not. Set the clock, and run the command again.

That the check does nothing on a stopped cluster is no further bug. A host whose clock is two days ahead sees the same files, and the same silence, as one that is asked two days later, and that must be able to renew certificates that have expired. The command exits 3 then, since no node has confirmed. This was tried with certificates that began a day later: the nodes started and could not call each other, and `status` said not ready. With the clock right, the same command wrote new files, and the running nodes took them up and were ready within two seconds. Nothing was lost.

**Test.** `TestNoCertificateIsIssuedByAWrongClock` and `TestANodeKeepsItsCertificateRatherThanTakeOneThatIsNotValidYet` in `internal/node/deploy`.

**Cost.** If a cluster's only gateway has the wrong clock, that must be set first.
