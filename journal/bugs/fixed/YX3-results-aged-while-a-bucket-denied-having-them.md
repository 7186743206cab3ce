# YX3. Results aged while a bucket denied having them

**Found by** an independent test of the fixes to external storage.

**How it showed.** For longer than the retention, the bucket said `NoSuchKey` of every body. A result that nobody could read had expired just afterwards.

**Cause.** The loss of the oldest segment counted as no outage, so that it would not stop all deletion.

**Fix.** It counts as none only if the newest segment can be read.

**Test.** `TestNoOutcomeAgesWhileItsBucketIsDown`. Its case of a loss had lost every segment, and now has both forms.

**Cost.** None. [ZA2](ZA2-results-age-while-a-cold-bucket-denies-them.md) is what this left of the cold tier.
