# C40: a request failed while it waited for its seal

An independent review found this bug, by reading.

**How it showed.** In the simulator, a request whose batch was proved failed at twice the deadline while the seal was still to come. So did one that waited behind it. A seal may take a minute, whatever the deadline.

**Cause.** Only the provers' tasks counted as progress.

**Fix.** So does a late batch's wait to be sealed and stored. The scheduler resigns if either takes too long, so the wait has a bound.

**Test.** `TestARequestDoesNotFailWhileItWaitsForSeals`.

**Cost.** If a late batch's seal fails, its requests fail two deadlines later.
