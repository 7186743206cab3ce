# EXT14. The guides' bucket policies matched nothing

**Found by** an independent test of external storage, by reading.

**How it showed.** The guide named folders such as `pieces/` for a policy or a lifecycle rule. The guide to the locked backup left out two rights.

**Cause.** Every name begins with the URL's folder and the cluster's ID (`bucket.Open`), which no guide said. `CheckLocks` needs `s3:GetBucketObjectLockConfiguration`, and a sweep `s3:GetObjectRetention`.

**Fix.** The guides give the prefix and the rights.

**Test.** None. It was confirmed from the code, and from the names that the tests' buckets hold. No real policy was run.

**Cost.** None.
