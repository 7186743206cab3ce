# UO9. A backup's keyring was later than its log

An independent test of the operator's tools found it.

**How it showed.** On PostgreSQL, a result expired during a backup. In a cluster that was restored from it, `audit` failed, since no segment recorded that expiry.

**Cause.** The keyring was read after the snapshot of the other tables. An erasure could do the same.

**Fix.** It is read in that snapshot, as it always was on the built-in stores.

**Test.** `TestABackupsKeyringIsNoLaterThanItsLog`.

**Cost.** None.
