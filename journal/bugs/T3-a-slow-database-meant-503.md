# T3. A slow PostgreSQL meant 503, and not busy

Part of this bug is open. An independent tester found it.

**How it showed.** Each `fsync` of the standby was delayed. At 600 ms about half of the submissions got 503, and at 1 s all did. `status` called the database unreachable. A gateway that restarted could not read the tokens, and so served nothing.

**Cause.** The check of health and each reading of the tokens had 2 s, however slow the database was known to be. And a request was sent though its two transactions could not end in the 8 s that it had.

**Fix.** The store keeps the time that its last two transactions took (`external/pace.go`). The database counts as slow, and not lost, until the next is overdue by that measure. An attempt and a reading of the tokens get longer too. A request is refused as busy, and not sent, if five such times are more than it has left. In the same run, 15 of 417 got 503 at 600 ms, and 199 of 412 at 1 s.

**What is left.** A gateway answers busy only once it has read that the ID is new, since an ID that may be recorded must never get 429. That read waits for a turn and then makes a transaction, which can pass 8 s. Letting transactions overlap would shorten it, but brings back the queue for the row that X4 removed.

**Test.** `TestASlowDatabaseIsBusyAndNotLost`, in `internal/store/external`. `TestAVerySlowDatabaseAnswersAReadInTime` is expected to fail.

**Cost.** More is refused. At 300 ms, 64 of 393 submissions got 429. After one transaction of over 1.6 s, a gateway refuses until two more have been quick.
