# KN29. A failed renewal of a role's keys failed every call

An independent reading of the journal collected it.

**How it showed.** While an IAM role's source of keys was down, calls to the bucket failed, though the old keys were good.

**Cause.** minio-go renews keys after four fifths of their life, and returns the error if that fails.

**Fix.** The old keys serve until a minute before they expire, and the renewal is tried once a minute. It was tested on a mock, as all of the managed services were.

**Test.** `TestARolesKeysServeUntilTheyExpireIfTheyCannotBeRenewed`.

**Cost.** None.
