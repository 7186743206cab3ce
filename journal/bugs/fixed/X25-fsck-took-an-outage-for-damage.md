# X25. `fsck` took an outage of the bucket for damage

The author of the fix for [A82](A82-an-outage-of-the-bucket-failed-a-sound-audit.md) found this bug.

**How it showed.** On PostgreSQL and S3, one 503 from the bucket made `fsck` report a sound marker or segment as damaged. For a segment, it also left the older ones unchecked.

**Cause.** Each object had one attempt, and any error was a finding.

**Fix.** As for [A82](A82-an-outage-of-the-bucket-failed-a-sound-audit.md), only the bucket's own answer shows damage, and it must come twice. If an object gets no such answer for 30 s, `fsck` names it and exits 3 with no verdict. If it has found damage by then, it lists that and exits 1. The same goes for the files of models.

**Fixes that failed.** The first took two failures for damage if a probe succeeded after each. A fault that spares small objects got past it.

**Test.** `TestFsckTakesNoOutageOfTheBucketForDamage` and `TestAFaultThatSparesOtherObjectsIsNoDamage`, in `internal/storage/store/external`.

**Cost.** A damaged object is read twice.
