# X25. `fsck` took an outage of the bucket for damage

The author of the fix for [A82](A82-an-outage-of-the-bucket-failed-a-sound-audit.md) found this bug.

**How it showed.** On PostgreSQL and S3, one 503 from the bucket made `fsck` report a sound marker or segment as damaged. For a segment, it also left the older ones unchecked.

**Cause.** Each object had one attempt, and any error was a finding.

**Fix.** A check that fails is a finding only if it fails twice, and the database and the bucket answer after each time. If they don't, `fsck` exits 3 with no verdict, and does not list what it had found until then. The same goes for the files of models. Two failures of one object with a sound probe after each are still called damage.

**Test.** `TestFsckTakesNoOutageOfTheBucketForDamage`, in `internal/store/external`. It covers markers and segments, and not the files of models.

**Cost.** A damaged object is read twice, as are all the files of a version that has lost one.
