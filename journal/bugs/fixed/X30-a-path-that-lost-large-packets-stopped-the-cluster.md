# X30. A scheduler that could move only small objects to and from the bucket stopped the cluster

**How it showed.** An independent tester of the fix for P12 lost the packets over 1,400 bytes between the scheduler's gateway and the bucket. Nothing was accepted or finished for the two minutes of the fault, and the other gateway did not take over.

**Cause.** The probe that decides whether a scheduler has lost the bucket read and wrote only empty objects.

**Fix.** It reads and writes an object of 16 KiB, which is more than a packet on any network. A fault that spares objects of that size and fails larger ones is not seen by the probe, which was [X24](X24-a-limit-on-bodies-is-not-seen.md).

**Test.** `TestARivalTakesOverFromASchedulerThatCanMoveOnlySmallObjects`, in `internal/storage/store/external`.

**Cost.** Each gateway reads 16 KiB a second from the bucket, which is 1.4 GB a day.
