# S86. A scheduler that has lost the bucket is replaced slowly

This bug is open. It is what was left of [X43](X43-lost-writes-took-twenty-seconds-to-depose-a-scheduler.md).

**How it shows.** If only the scheduler's calls to the bucket hang, a rival takes over after 6 to 8 s, and after about 24 s if only its large writes do. No result comes meanwhile. Nothing is lost, and no answer is wrong.

Promise 42 gives about two seconds for a gateway that is killed, and this one is not. But it counts as broken if results stop for much longer while a healthy gateway has a quorum and provers, and they do.

**Cause.** A scheduler yields only once three probes have failed, and each has 2 s. A large write must be silent for longer before it counts as stuck, and the rival must then make a like one.

**Why it stays.** Two seconds can't tell a lost call from a slow one. Shorter limits would depose a scheduler for one slow answer of the bucket's, and each change of scheduler throws away the work in progress.

**Test.** `TestASchedulerThatHasLostTheBucketIsReplacedAsSoonAsADeadOne`, in `internal/store/external`, is expected to fail.
