# YC3. A wrong clock on the database stopped the last of two gateways

An independent test of the core set the database's clock 5 s ahead, and killed one gateway. The other answered 503 after a restart, or after ten minutes.

**Cause.** The vote was one against one. [LD8](LD8-a-wrong-clock-on-the-database-stopped-all-work.md)'s fix added the schedulers only to a cluster that has a single gateway.

**Fix.** With a database, a node that sees any clock disagree also reads the schedulers'. It wins a tie if two more of those agree with it than don't. One is not enough, since that may share its host, and two faults would then have a wrong time trusted.

**Test.** `TestTheSchedulersSettleATieOfTheLastGatewayAndTheDatabase`.

**Cost.** A small call to each scheduler in each round, while some clock is wrong. One gateway and one scheduler still can't outvote the database, unless the cluster has no other gateway.
