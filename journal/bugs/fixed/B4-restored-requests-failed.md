# B4. Restored requests could fail through no fault of their own

An independent tester found both cases by reading [served time](../../served-time.md), and showed each with a test.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A backup is restored into a cluster on PostgreSQL that has long run with nothing to do. Its open requests would fail at once | Their stamps are by the old cluster's counter, and the database kept its own | A restore sets the counter to zero, as in the built-in stores | `TestARestoredRequestDoesNotExpireByAnotherClustersServedTime` |
| A backup of 0.1.0 has open requests, and this release is started on it. They fail after forty deadlines | Only that release can prove them | A request with no stamp never fails | `TestARequestOfTheFirstReleaseNeverFails` |

**Cost.** Such a request of 0.1.0 is pending until that release has been run on the backup, as `store migrate` advises. On real processes it held up no request of a newer version.
