# X42. `status` said ready while the bucket refused writes

An independent review suspected this bug, and a run of real processes confirmed it.

**How it showed.** Every write to the bucket got a 403. Nothing could be accepted, and `status` said ready.

**Cause.** The check of health only read from the bucket.

**Fix.** It also asks to create an empty object, `writable`, which as a rule exists, so that a bucket with versions gains none. After any write has failed it writes that object outright, since a full bucket may still say that an object exists. A gateway also says not ready while the scheduler has reported that it can't use the bucket. Results are still read meanwhile.

At first a write of over 2 s counted as refused, as an independent tester found. The check now goes on in the background, and the election's probe allows for the time that the last write took.

**Test.** `TestTheStatusIsNotReadyWhileTheBucketRefusesWrites` and `TestABucketWhoseWritesAreSlowIsReady`, in `internal/storage/store/external`.

**Cost.** One more call to the bucket for each reading of the status.
