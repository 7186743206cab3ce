# Small trusted roles

**The problem.** The chart requests 20 cores before any prover. Its small profile of 5 had been guessed, and only rendered.

## What they use

Three of each role ran beside one prover, on three cores of a crowded Zen 5, with the 60M model at the default target. Each figure is one node's processor time over 30 s, from `/proc`, in one run. The load is Larkfield's average.

| Node | Cores when idle | At 35 requests a second | Resident then, MiB | The small profile requests |
|---|---|---|---|---|
| Gateway | 0.03 | 0.07 | 170 | 0.25 |
| The elected scheduler; a standby | 0.07; 0.05 | 0.10; 0.05 | 470; 70 | 0.25 |
| The stores' leader; a follower | 0.10; 0.07 | 0.15; 0.09 | 105 | The chart has none |
| The sealer in use; another | 0.02 | 0.09; 0.02 | 240; 150 | 0.5 |
| **All twelve** | **0.55** | **0.85** | | |
| The prover | 0.01 | 1.09 | 3,900 | |

So with two of each role the profile now requests 2 cores. A sealer gets most, since each seal is on every request's path. The requests for memory stay, because each role's bounds add up to them in a flood.
At a target of 1 s the sealers make five seals a second at any load, which takes over a core.

## The idle half core

It is two thirds of what those roles use at this load, and about 3% of what the exchange's day pays. A profile of 53 idle seconds showed no one cause. It is small calls between nodes: the failure detector's ten a second for each pair, leases, the election's heartbeats, and the wake-ups that those bring.
The largest single items were the leader's making a view of the ledger for each read, at 0.007 cores, and each store's scrub, at 0.005.

Nothing was cut. Probing less often while idle would lengthen the first fault's wait, which is what the probes are for, and would need a second mode in the detector.

## Scaling

Each gateway and sealer reports its part of `sliceproof_nodes_wanted`. The chart can now run between `min` and `count` sealers by that figure. A sealer that is absent harms nothing, since it is the sealer that calls the scheduler.
Gateways are still added by hand. Each is named in the roster, and a restart's roll call, a retention and a backup ask them all, so a gateway that an autoscaler had stopped would count as one that is down.

The sealers' autoscaler and the profile were rendered, and not run on Kubernetes.
