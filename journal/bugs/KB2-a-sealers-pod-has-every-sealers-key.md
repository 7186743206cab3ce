# KB2. A sealer's pod has every sealer's key

**This bug is open.** It was found by an independent test of the chart.

**How it shows.** `helm template` gives each sealer the Secrets of all. So revoking only a stolen sealer leaves the thief the others' certificates.

**Cause.** A StatefulSet's pods share one template.

These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| A StatefulSet for each node | `helm upgrade` would replace all the pods at once |
| Mount only the pod's own folder, with `subPathExpr` | Such a mount never changes, so a renewed certificate would not arrive |
| A second container that copies the pod's own files | The image has no program for that. It is the likeliest fix |

Until then, the guide says to replace every sealer.

**Test.** `TestASealerHasNoOtherSealersKey`, which is expected to fail.
