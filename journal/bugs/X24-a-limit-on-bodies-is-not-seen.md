# X24. A scheduler behind a proxy that limits bodies keeps the lead

This bug is open. The independent tester who found [X30](X30-a-path-that-lost-large-packets-stopped-the-cluster.md) suspected it, and a review of that fix showed it.

**How it showed.** A proxy refused one gateway's writes of over 1 MiB. That gateway stayed the scheduler while such a write kept failing, beside a rival with a sound way to the bucket. This was shown on the store alone, and not on a whole cluster. Nothing is lost.

**Cause.** The probe's object has 16 KiB. Its write succeeds, and that counts as the bucket being back.

**Fix.** None has been tried. A probe as large as the write that failed would see the limit. But a model's file can be too large for the probe's two seconds on a sound network, and the gateway would then count as cut off, and send that much again and again. Counting the scheduler's own failed writes would pass the lead round and round if all the gateways share the limit.

**Test.** `TestARivalTakesOverFromASchedulerWhoseProxyLimitsBodies`, in `internal/store/external`, is expected to fail.
