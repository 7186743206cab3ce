# KB6. No critical alert fired when no gateway served

**Found by** an independent test of the chart and the alerts.

**How it showed.** In `promtool test rules`, two hours with every gateway pending fired nothing. A gateway with no lease answered 503, and no watched counter moved.

**Cause.** There was no rule for the gateways, and a call that is refused for want of a lease is not counted as a submission.

**Fix.** The gauge `sliceproof_gateway_serving`, and the alerts `SliceproofNoGateway` and `SliceproofGatewayRefusesAll`.

**Test.** `deploy/alerts_test.yaml`, and `TestANewNodeIsReadyOnlyOnceItCanWork` for the gauge.

**Cost.** 0.2.0 lacks the gauge, so the first alert fires if the rules are loaded over a minute before any gateway is upgraded.
