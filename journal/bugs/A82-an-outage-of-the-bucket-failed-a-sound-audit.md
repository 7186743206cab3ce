# A82: an outage of the bucket made `audit` fail a sound archive

An independent tester of the fix for [A68](A68-an-outage-failed-a-sound-audit.md) found this bug at c5b63a0.

**How it showed.** On PostgreSQL and S3, the bucket was paused during `audit --dir`, and stayed so. Seven of eight audits called a sound segment "missing or damaged", and exited 1.

**Cause.** A segment that gets no answer is a finding if the stores can be reached before and after. To see that, the audit asked for the head of the log, which after the first time needs only the database.

**Fix.** It also reads the object `probe` from the bucket. That is larger than a packet, so a path that loses only large packets counts as an outage too. If the bucket says that the object is missing, or gives a damaged one, it has been reached, so deleting objects can't turn a finding into an outage. A fault that spares the probe and fails a larger segment is still reported as a problem with that segment.

**Test.** `TestReachTellsAnOutageOfTheBucketFromLostObjects`, in `internal/store/external`, with `TestAnOutageIsNoFinding`.

**Cost.** Each check of the stores after an unanswered read makes one more read.
