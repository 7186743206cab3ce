# A83: the false alarm remained in three cases

An independent tester found this bug in the fix for A67.

**How it showed.** Another `--name`, a new folder with the same file of results, or a log key that was added later still made an honest 409 stop the job.

**Cause.** Only some lines had a fingerprint, and none had the model's name.

**Fix.** Every result's line has both.

**Test.** `TestACorrectedClaimIsOnlyAConflict` has all four cases.

**Cost.** Every line of results is about 100 bytes longer.
