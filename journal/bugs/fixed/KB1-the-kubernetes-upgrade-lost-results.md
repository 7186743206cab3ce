# KB1. The Kubernetes guide's upgrade lost confirmed results

**Found by** an independent test of the chart.

**How it showed.** The guide said to migrate and named no stop. The pods of 0.1.0 served on. A result that they confirmed during the migration got 404 under 0.2.0, and its ID took a second outcome.

**Cause.** The migration takes a node that it can't reach for stopped, and a pod's name resolves only inside Kubernetes.

**Fix.** That of [EX11](EX11-an-old-gateway-served-on-after-the-migration.md). One transaction finds no request open and shuts 0.1.0 out, so nothing can be accepted in between. The guide now stops the pods, and the chart allows no gateways.

**Test.** `TestAGatewayThatTheMigrationCannotReachStopsAnswering` kills the migration as it begins to encrypt, and requires the old gateway to refuse a new request. The guide's new commands have not been run on Kubernetes.

**Cost.** None.
