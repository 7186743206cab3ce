# DC3. A wrong clock on the database and a lost host stopped the default layout

An independent test of the core set PostgreSQL's clock 5 s ahead, and killed one of the two default hosts. After its next restart the other gateway answered 503 to all new work.

**Cause.** [YC3](YC3-a-wrong-database-clock-stopped-the-last-gateway.md)'s fix settles a tie by a lead of two schedulers. The default layout has one on each gateway's host, so only one was left, and it shares the gateway's clock.

**Fix.** The bucket is a third machine, and its answers carry a date. It counts as one more umpire if it agrees with the node. It never counts against one, since it may share the database's host.

**Test.** `TestTheSchedulersSettleATieOfTheLastGatewayAndTheDatabase` and `TestTheBucketTellsItsOwnTime`.

**Cost.** One call to the bucket in each round, while some clock is wrong. If the bucket's clock is as wrong as the database's, the gateway still refuses. If the bucket shares the last gateway's host, a wrong clock on that host now outvotes the database.
