# KB2. A sealer had every sealer's key

An independent test of the chart found this. It is fixed for a node's container, and not for its host.

**How it showed.** `helm template` gave each sealer the Secrets of all, and so it was for gateways and schedulers. Revoking only a stolen sealer left the thief the others' certificates.

**Cause.** A StatefulSet's pods share one template.

| Option | |
|---|---|
| A StatefulSet for each node | `helm upgrade` would replace all the pods at once, each time |
| Mount only the pod's own folder, with `subPathExpr` | Such a mount never changes, so a renewed certificate would not arrive |
| Have each pod read its Secret from the API server | The pods share a ServiceAccount too |
| **Another container copies the pod's own files** | Chosen, and the only one that was built |

**Fix.** Only two containers with no port mount the Secrets. They run `sliceproof mirror`, which copies the pod's two files to a volume in memory: one before the node starts, and the other every second. The node mounts that volume, read-only. No Secret and no name changes.

**Cost.** Each such pod requests a tenth of a core and 128 MiB more, a new key arrives up to a second later, and the chart can't run the image of 0.2.0.

**What is left.** The kubelet fetches every Secret that a pod names, so root on the host can still read them all. Only the first option would end that, and upgrades would then no longer roll. `TestAHostIsGivenOnlyItsOwnSealersKey` is expected to fail.

**Tests.** `TestNoNodeMountsAnothersSecret`, and `TestChart/EachNodeHasOnlyItsOwnKeys`, which searches the running containers. `TestAnUpgradeFromTheOldestChartLosesNothing` installs 0.2.0 with its own chart and upgrades it under load.
All 2,387 requests verified, none was refused or late, no Secret changed, and a receipt of 0.2.0 came again with the same bytes. The authority was then replaced under load.
