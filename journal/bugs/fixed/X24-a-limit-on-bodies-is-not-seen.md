# X24. A scheduler behind a proxy that limits bodies keeps the lead

The independent tester who found [X30](X30-a-path-that-lost-large-packets-stopped-the-cluster.md) suspected it, and a review of that fix showed it.

**How it showed.** A proxy refused one gateway's writes of over 1 MiB. That gateway stayed the scheduler while such a write kept failing, beside a rival with a sound way to the bucket. On a whole cluster, with a limit of 64 KiB, no result came and `status` said ready. Nothing was lost.

**Cause.** The probe's object has 16 KiB. Its write succeeds, and that counts as the bucket being back.

**Fix.** Each gateway notes which of its own transfers has kept failing for 3 s while others succeeded (`external/bucket/stuck.go`). The scheduler's heartbeat names such a transfer. A rival reads the same object, or writes as many bytes, and takes over if that succeeds. Meanwhile every gateway's `status` says not ready, and names the transfer. So a limit that all gateways share deposes nobody, and is shown. With the limit of 64 KiB the result came after 9 s. If the large writes were lost and not refused, it came after 26 s, since each is given up only after 10 s of silence.

Two other designs were rejected. A larger probe would need a size that no limit is under, and would count a slow network as cut off. Yielding after any failed write would pass the lead round and round if all the gateways share the limit.

At first the rival wrote to another folder. An independent tester denied all gateways the segments' folder (O22), and the lead passed round while `status` mostly said ready.

**Test.** `TestARivalTakesOverFromASchedulerWhoseProxyLimitsBodies`, `TestARivalTakesOverFromASchedulerThatCannotReadOneObject` and `TestALimitThatAllShareShowsInEveryStatusAndDeposesNobody`, in `internal/storage/store/external`; and `TestOnlyATransferThatKeepsFailingBesideOthersIsStuck`, in `…/bucket`.

**Cost.** While the scheduler is stuck, each rival makes a like transfer every 5 s, and may leave an object named `-probe` in that folder. One object that a gateway keeps failing to read makes `status` say not ready, though other work goes on. The state has a new field.
