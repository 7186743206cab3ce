# Kubernetes: a chart that is checked without a kubelet

A review from the buyer's side found no image, no chart, and no way to add a prover without the authority's key. A chart that has only been
rendered proves little: its mistakes are in names, ports, mounts and permissions, which show only when its pods run. [The guide](../docs/guides/kubernetes.md) says what exists now.

## The chart

**Gateways are a StatefulSet, and provers a Deployment.** The other nodes know a gateway by a name in its certificate, so it needs a stable one. Its ordinals
start at 1, to match the folders that `init` writes. A Deployment for each gateway would have kept their Secrets apart, but Helm would then restart all
of them at once. Gateways trust each other fully, so every pod mounts every gateway's Secret.

**Keys are not values.** Helm keeps a release's values in a Secret of its own, and people keep them in git. So `deploy/secrets.sh` makes the Secrets from the cluster's
folder, and the same script passes on a replaced key.

**The probes don't ask whether the cluster works.** `/v2/health/ready` needs a prover and the database. As a readiness probe it would empty the Service during
an outage, and tenants would get neither an explanation nor their finished results.

Writing it showed that the program lacked four things: a metrics port on gateways that needs no admin token, a data folder outside the read-only Secret,
a way to name a load balancer (`init --public-url`), and the oldest request's age as a metric, without which no alert could say that work was late.

## The check

| Way to run the pods | Verdict |
|---|---|
| A kubelet | Not tried. It changes the host's sysctls and control groups, which a check on a shared machine must not |
| `podman kube play` | Not tried. It takes a file and does not talk to an API server, so no controller would see the pods |
| A stand-in that gives each bound pod to `podman run`, and reports back | Chosen. The real controllers then do the rollouts, the budgets and the scaling |

The stand-in could hide a mistake by ignoring a field. So it refuses any field of a container that it does not know, and it never restarts one.

We meant to run prometheus-adapter too, but the module proxy refused it. A small handler serves the metric from Prometheus instead. So the guide gives the query, and no adapter's
configuration that nobody has run.

One run took 378 s, on a machine of 32 cores whose load average was over 100 from other work. The model had 2M parameters, and each prover one core. So these figures show
that nothing was lost, and say little of speed.

| While | Offered | Verified | Busy | Late | p99 |
|---|---|---|---|---|---|
| One gateway was evicted | 10 | 10 | 0 | 0 | 3.6 s |
| Every pod was replaced, at 20 a second | 2,387 | 2,387 | 0 | 0 | 13.1 s |
| The authority and the public certificate were replaced | 796 | 796 | 0 | 0 | 3.9 s |
| The autoscaler went from one prover to three, at 1,000 a second | 90,028 | 90,028 | 0 | 0 | 22.7 s |

## What it found

- **A counter that first appears as 1 sets off no alert.** Prometheus's `increase` needs two samples, and a labelled counter has none until its first event. So the first failed request
  and the first cheat would have gone unreported. The test that every selected series exists failed on four such counters, which now start at 0.
- **A gateway that comes back at once takes its seat back before the provers can find it.** In an earlier run's upgrade the scheduler's pod was replaced within a second, at a new address. It found its own name in
  the election's record, and led again. The provers took 5 s to reach it, and 13 of 2,387 requests were answered busy. None was late. We left that as it is: a scheduler that hears no prover for 10 s gives way
  to one that does, which should bound the wait however long DNS keeps the old address.
- **Our own first mistake was in the stand-in.** It waited a minute before each stop, on a podman command that needs control groups. The upgrade passed all the same, though the last pod was replaced after the load had ended.
  The check now fails if the upgrade outlasts the load.

## With 0.2.1, on three cores

Every part but the autoscaler's passed, and so did an upgrade from the chart of 0.2.0. In that part the whole cluster, its storage, the control plane and the load shared three cores. Only 25,000 of the 90,000 requests reached a gateway, so the autoscaler went from one prover to two and back, and never to three.
Outside Kubernetes the same cores verified 580 requests a second with 0.2.1 and 670 with 0.2.0, in one run each. So that part needs more cores, and we left it as it is.
