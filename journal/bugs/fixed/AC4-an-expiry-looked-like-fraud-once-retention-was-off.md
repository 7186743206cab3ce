# AC4. An expiry looked like fraud once the retention was off

**Found by** an independent test of access control.

**How it showed.** A job expired, and the operator then removed the retention. The job's 404 had no `expired_until`, so `fetch` raised the alarm for a denied request.

**Cause.** A gateway with no retention assumed that nothing had ever expired. Its caches assumed so too. And no keeper ran, to finish an expiry that had been interrupted.

**Fix.** The 404 goes by the ledger alone. Each node reads every second how far outcomes have expired, and keepers always run.

**Test.** The end of `TestAChangedRetentionDeletesNothingEarly`, and `TestANodeWithNoRetentionLearnsWhatHasExpired`.

**Cost.** The 404 of a request or a job reads the ledger twice in every cluster.
