# P12. One gateway that could not reach the bucket stopped the cluster while it was the scheduler

**How it showed.** An independent check of the promises dropped the packets between one of two gateways and the bucket. If that was the scheduler, no result came for 73 s. If it was elected during the cut, nothing was accepted or finished for as long as the cut lasted, and accepted requests failed.

**Cause.** The election and its heartbeat need only the database, and all of a scheduler's work needs the bucket.

**Fix.** Each candidate reads a small object once a second. After a write has failed it also writes one, so keys that may only read are noticed too. The scheduler's heartbeat says whether its last three tries failed, and a rival whose last five succeeded then takes over (`external/elect.go`).

Having the scheduler resign, and stand only with a bucket, was rejected. An outage of the bucket would throw its work away, and a bucket that is slow for all would leave the cluster with no scheduler.

**Test.** `TestARivalTakesOverFromASchedulerThatHasLostTheBucket` and `TestTheSchedulerStaysWhileNobodyHasTheBucket`, in `internal/storage/store/external`.

**Cost.** Each gateway makes one more read of the bucket a second. The state has a new field, and the bucket may have an object named `probe`, which was empty until [X30](X30-a-path-that-lost-large-packets-stopped-the-cluster.md).
