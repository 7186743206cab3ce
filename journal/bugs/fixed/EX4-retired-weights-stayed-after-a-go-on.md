# EX4. After a go-on, retired weights stayed in the bucket

An independent test of external storage found it.

**How it showed.** `model retire` said that the weights were deleted, and they stayed.

**Cause.** Their files are named for the serial number of the model's life, and the restored database counted from an earlier one. Also, only the call itself ever deleted them.

**Fix.** A go-on or a restore raises each life to the highest number in the bucket. The nodes look for dropped weights twice a minute, which also catches a deletion that failed and a write that came late.

**Test.** `TestRetiredWeightsGoAfterAGoOn` and `TestWeightsThatARetirementMissedAreDeleted`.

**Cost.** Two listings of `models/` a minute for each scheduler, once a version has been retired or migrated.
