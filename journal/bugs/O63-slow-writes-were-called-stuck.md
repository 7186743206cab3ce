# O63. With slow writes to the bucket, `status` was not ready for half of the time

An independent tester found this bug.

**How it showed.** Each write took 3 s, and every request was accepted. `status` kept saying that a gateway failed to write 32 bytes to `heads/`.

**Cause.** A gateway that follows the log marks its head, and allows that 3 s. Its own time-out counted as the bucket's failure.

**Fix.** A write that its caller gave up counts only if it had twice the time that the last answered write took.

**Test.** `TestAWriteIsNotStuckBecauseItsCallerAllowsLessThanWritesTake`, in `internal/store/external`.

**Cost.** The tester also saw that `status` says ready for about 8 s after writes begin to hang. That is the price of calling a slow bucket ready, and it stays: until a write has been silent for 10 s, nothing tells it from a slow one.
