# ZA2. Results age while a cold bucket denies having them

**Found by** an independent test of [YX3's fix](YX3-results-aged-while-a-bucket-denied-having-them.md). Part of it is still open.

**How it showed.** The cold bucket said `NoSuchKey` for longer than the retention, and then had its packs again. Ten of ten results were deleted after 15 s on offer, of 40.

**Cause.** The newest segment stood in for the oldest, and was on the stores.

**Fix.** The middle one stands in, which is cold wherever most are. After a real loss of the older half, nothing ages until the log has grown past twice that.

**What is left.** If under half are cold, a denial looks just like a loss for as long as it lasts. To wait for it would let one lost object stop all deletion for good.

**Test.** `TestNoOutcomeAgesWhileABucketDeniesMostSegments`. `TestNoOutcomeAgesWhileABucketDeniesItsOnlySegment` is expected to fail.
