# DO10. On PostgreSQL, one lost object stopped the retention for good

An independent test of the operator's tools found it. [YO1's fix](YO1-a-scheduler-that-missed-an-outage-deleted-early.md) caused it.

**How it showed.** The bucket lost the oldest segment that was kept. Nothing expired any more, and `status` did not say so.

**Cause.** The read of that segment kept trying until its time was up, so none was left for the segment that should stand in.

**Fix.** By [ZA2's rule](ZA2-results-age-while-a-cold-bucket-denies-them.md) none stands in, since the bucket may only be denying it. `status` names the segment, and `store go-on` gives it up. The retention's reads now end at a loss, where each had held up a pass for a minute.

**Test.** `TestAClusterOutlivesItsLostSegments` and `TestAnUnaskedReadEndsAtALoss`.

**Cost.** Unlike 0.2.0, the cluster deletes nothing until the operator acts.
