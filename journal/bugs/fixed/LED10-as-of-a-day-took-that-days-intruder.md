# LED10. `--as-of DAY` took that day's intruder

**Found by** an independent test of the leads that other tests of 0.3.0 had left.

**How it showed.** A restore to the day of an intrusion served the intruder's model.

**Cause.** A bare day stood for its end, as it does for an audit.

**Fix.** `restore` refuses a bare day. Its start in UTC could still be after an intrusion on that day in the operator's zone.

**Test.** `TestARestoreToAnEarlierTimeTakesOnlyWhatRestricts`, which failed there before.

**Cost.** None.
