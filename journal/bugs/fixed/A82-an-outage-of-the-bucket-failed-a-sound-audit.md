# A82: an outage of the bucket made `audit` fail a sound archive

An independent tester of the fix for [A68](A68-an-outage-failed-a-sound-audit.md) found this bug at c5b63a0.

**How it showed.** On PostgreSQL and S3, the bucket was paused during `audit --dir`, and stayed so. Seven of eight audits called a sound segment "missing or damaged", and exited 1.

**Cause.** A segment that gets no answer is a finding if the stores can be reached before and after. To see that, the audit asked for the head of the log, which after the first time needs only the database.

**Fix.** It also reads the object `probe` from the bucket. That is larger than a packet, so a path that loses only large packets counts as an outage too. If the bucket says that the object is missing, or gives a damaged one, it has been reached, so deleting objects can't turn a finding into an outage.

**A fix that fell short.** With that alone, a fault that spared the probe and failed a larger segment was still reported as a problem with that segment. Now only the bucket's own answer is a finding: that the object is missing, or the whole of one that is wrong, twice (`external/examine.go`). An object that fails its checksum must also have the size that the bucket gives for it, since a proxy may cut it short. After any other failure the audit names the segment and exits 3, or exits 1 if it has found a problem already.

**Test.** `TestReachTellsAnOutageOfTheBucketFromLostObjects`, in `internal/storage/store/external`, with `TestAnOutageIsNoFinding`. `TestAFaultThatSparesOtherObjectsIsNoDamage` and `TestOnlyALossThatItAdmitsIsAFindingAboutABucket` cover the rest.

**Cost.** Each check of the stores after an unanswered read makes one more read. A bucket that answers 500 for an object that it has lost gives no verdict, after two minutes, and the later segments are not audited.
