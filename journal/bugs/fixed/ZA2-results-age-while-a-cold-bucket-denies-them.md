# ZA2. Results aged while a cold bucket denied having them

**Found by** an independent test of [YX3's fix](YX3-results-aged-while-a-bucket-denied-having-them.md).

**How it showed.** The cold bucket said `NoSuchKey` for longer than the retention, and then had its packs again. Ten of ten results were deleted after 15 s on offer, of 40.

**Cause.** If the oldest segment was missing, another stood in for it, so that one lost object would not stop all deletion for good. First that was the newest, and then the middle one. Either may be on the stores.

**Fix.** A denial looks just like a loss for as long as it lasts, so no rule can tell them apart. None stands in any more. Nothing ages while the oldest segment is missing, and `status` says so.
`store go-on` gives it up, with the missing ones that follow it, even if the stores have a quorum. That deletes nothing.

On PostgreSQL the stand-in had never worked: the first read kept trying until its time was up. So a real loss stopped all deletion there, with no way out. Such a read now returns at the bucket's first denial.

**Test.** `TestNoOutcomeAgesWhileABucketDeniesItsOnlySegment`, `TestOutcomesAgeAgainOnceALossIsGivenUp`, and on real processes `TestAClusterOutlivesItsLostSegments`.
One case of `TestNoOutcomeAgesWhileItsBucketIsDown` demanded that a denied result be deleted. It now demands the opposite.

**Cost.** After a real loss, all outcomes are kept too long by the time that the operator takes. A denial of later segments alone still counts as time on offer, until they are the oldest.
