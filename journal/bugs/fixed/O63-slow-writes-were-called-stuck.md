# O63. With slow writes to the bucket, `status` was not ready for half of the time

An independent tester found this bug.

**How it showed.** Each write took 3 s, and every request was accepted. `status` kept saying that a gateway failed to write 32 bytes to `heads/`.

**Cause.** A gateway that follows the log marks its head, and allows that 3 s. Its own time-out counted as the bucket's failure.

**Fix.** A write that its caller gave up counts only if it had twice the time that the last answered write took.

**Test.** `TestAWriteIsNotStuckBecauseItsCallerAllowsLessThanWritesTake`, in `internal/storage/store/external`.

**Cost.** A write that hangs is noticed only after 10 s.

**Why that delay is no bug.** The tester also saw that `status` says ready for about 8 s after writes begin to hang. Take two buckets that answer reads, and have each left a write unanswered for 8 s. The first answers it a second later, and the cluster goes on giving results. The second never does. Until then a gateway has seen the same of both, so `status` says the same of both. Calling the first not ready is this page's bug. Some limit must be chosen, and `status` uses the one at which the gateway itself gives the write up. Nothing is confirmed on the strength of it: an outcome is shown only once its writes have been answered. The guide to external storage gives the limit.
