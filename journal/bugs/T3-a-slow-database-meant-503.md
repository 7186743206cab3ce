# T3. A slow PostgreSQL meant 503, and not busy

An independent tester found it.

**How it showed.** Each `fsync` of the standby was delayed. At 600 ms about half of the submissions got 503, and at 1 s all did. `status` called the database unreachable. A gateway that restarted could not read the tokens, and so served nothing.

**Cause.** The check of health and each reading of the tokens had 2 s, however slow the database was known to be. And a request was sent though its two transactions could not end in the 8 s that it had.

**Fix.** The store keeps the time that its last two transactions took (`external/pace.go`). The database counts as slow, and not lost, until the next is overdue by that measure. An attempt and a reading of the tokens get longer too. A request is refused as busy, and not sent, if five such times are more than it has left. In the same run, 15 of 417 got 503 at 600 ms, and 199 of 412 at 1 s.

**The rest, in 0.2.1.** A gateway answers busy only once it has read that the ID is new, since an ID that may be recorded must never get 429. That read waits for its turn, and could pass 8 s. It now has three transactions' time more, and so has a renewal of the lease. An acceptance has no more, so a slow database is sent no more work. Letting transactions overlap would shorten the read, but brings back the queue for the row that X4 removed.

Each `fsync` of the standby was delayed for 40 s, under four submissions a second. So many got 503:

| Delay | Of the first 60, before | After | Of the next 100, before | After |
|---|---|---|---|---|
| 1 s | 2 | 3 | 0 | 0 |
| 2 s | 41 | 2 | 37 | 0 |
| 4 s | 60 | 60 | 100 | 19 |

Until its first slow transactions have ended, a database can't be told from one that is down, and the answer is still 503. To wait for them would hold every call for 20 s in a true outage, when its client should try elsewhere. `TestADatabaseThatSuddenlySlowsIsBusyAndNotLost` is expected to fail.

**Test.** `TestASlowDatabaseIsBusyAndNotLost`, `TestAVerySlowDatabaseAnswersAReadInTime` and `TestASlowDatabaseHasTheTimeToSayThatAnIDIsNew`.

**Cost.** More is refused. At 300 ms, 64 of 393 submissions got 429. After one transaction of over 1.6 s, a gateway refuses until two more have been quick. A 429 took up to 19 s at a delay of 2 s, and 26 s at one of 4 s.
