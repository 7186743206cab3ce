# O170. One lost object in `incarnations/` stopped the cluster at the next failover

An independent tester found this bug, which the fix for [O133](O133-a-gateway-wrote-to-an-abandoned-bucket.md) had caused.

**How it showed.** The bucket lost the current incarnation's object, and `status` said redundant. After the database's server had restarted, every call got 503, and only `store go-on` ended that.

**Cause.** That object was the only thing that told this bucket from one that a go-on had left behind.

**Fix.** Each incarnation but the first has two objects, and either will do. `status`, `fsck` and `store go-on` make a lost one again from the other. Nothing else makes one, so a bucket that was left behind never gets them. Having a gateway write the object from its memory was rejected, since its URL may have come to lead to such a bucket.

**Test.** `TestEitherObjectOfAnIncarnationMayBeLost` and `TestTheStatusShowsThatBothObjectsOfTheIncarnationAreLost`, in `internal/storage/store/external`.

**Cost.** One more object for each incarnation, and two reads for a check of health, at most every 3 s. A bucket that has lost both can't be told from one that was left behind. `status` and `fsck` then say so at once, and one must be put back, or a go-on run, before a gateway or the database restarts.
