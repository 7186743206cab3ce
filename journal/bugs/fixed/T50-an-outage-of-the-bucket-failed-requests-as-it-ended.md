# T50: an outage of the bucket failed requests as it ended

An independent tester found this way around the fix for [T21](T21-a-long-outage-failed-requests-as-the-stores-returned.md).

**How it showed.** On PostgreSQL and S3, the bucket was cut off for 42 deadlines. Three open requests were failed within a second of its return, beside a healthy prover.

**Cause.** The scheduler noticed a dead bucket only while it was writing outcomes. One that could not read the manifest proved nothing and wrote nothing, and took the database's answers for a quorum.
It failed the requests at forty deadlines, and kept trying to store that until the bucket was back.

**Fix.** While any request is late, the scheduler asks for the store's health every second. A bucket that can't be read or written to counts as no quorum, whatever the scheduler is doing.
Watching only the manifest's reads would have missed a bucket that refuses writes, and provers that wait for the weights. Going by `Ready` would have let one stalled object put off every failure.

**Test.** `TestAnOutageOfTheBucketStartsTheLastDeadlineAfresh`, and `TestTheStatusIsNotReadyWhileTheBucketRefusesWrites` for the store's part. On real processes the three requests now have their results 4 s after the return.

**Cost.** While a request is late, the stores get one more check of their health each second. No request fails while the bucket takes over 2 s to answer that.
One object that can't be read, in a bucket that otherwise works, is no outage: the requests that need it fail at forty deadlines.
