# KB7. A rollout did not pause before Kubernetes 1.34

**Found by** an independent test of the chart and the alerts.

**How it showed.** By Kubernetes' changelog, `minReadySeconds` was ignored under the policy `Parallel`. The next pod would stop while nodes still knew the last one's old address.

**Cause.** The chart relied on that field, and allows 1.31.

**Fix.** On those versions a pod's readiness probe begins after 30 s. Kubernetes may also replace a pod while another is down, which no chart can prevent. So the guide says to begin with every pod ready.

**Test.** `TestARolloutPausesWhereMinReadySecondsIsIgnored`. No such cluster was run.

**Cost.** There, a new pod takes 30 s to be ready.
