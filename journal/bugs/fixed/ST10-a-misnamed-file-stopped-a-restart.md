# ST10. One misnamed file stopped the cluster's restart

**Found by** an independent test of the stores.

**How it showed.** One store had `800000001.seg` for `000000001.seg`. After a full stop, all three waited.

**Cause.** The search for the last sound segment tried every number from the highest name down, while the round waited.

**Fix.** A file that is not in its number's folder is passed over. The searches, the rewinding and a backup's clean-up leap over thousands that have no file.

**Test.** `TestAStrayFileWithAHugeNumberTakesNoTime`.

**Cost.** None.
