# KB5. Turning on autoscaling stopped all provers but one

**Found by** an independent test of the chart and the alerts.

**How it showed.** `helm template` showed that the Deployment lost its `replicas`. Kubernetes then sets it to 1.

**Cause.** The chart left the field to the autoscaler.

**Fix.** The chart repeats the Deployment's present number, or `min` if there is none.

**Test.** `TestTurningOnAutoscalingStopsNoProver` runs Helm against a stand-in for the API server.

**Cost.** A tool that renders the chart without a cluster gets `min`, and must be told to ignore that field.
