# Behind a load balancer, one gateway confirmed a revocation for all

**How it showed.** An independent review revoked a token in a cluster whose `cluster.json` had one URL for two gateways, as with `--public-url`. The command named no gateway as untold, though only one had answered.

**Cause.** The command took each URL for one gateway.

**Fix.** `tenant add` and `tenant revoke` count a load balancer as untold, and say that one gateway behind it has confirmed. They still exit 0, since the change is durable and they claim no more.

**Test.** `TestARevocationIsNotConfirmedForTheGatewaysBehindABalancer` in `test`.

**Cost.** None.
