# KN28. Later live work can make a bulk job late

An audit of what the project had admitted listed this. **It is still open.**

**Cause.** Live requests that are within their tenants' shares are never refused for the sake of a bulk job, and always go first.

**Tried.** [Admission now leaves room for a lost zone](SC3-bulk-jobs-had-no-room-for-a-lost-prover.md), and live work may grow into that room. In simulation an idle cluster took
the largest job that it would, due in six minutes, and forty tenants then began to send live requests:

| Provers | The job was on time beside | It was late beside |
|---|---|---|
| 1 | 20 a second, 53% of the cluster's time | 100 a second, 67% |
| 3 | 600 a second, 71% | 900 a second, an overload |
| 8 | 2,400 a second, 69% | 3,600 a second, an overload |

**Left.** Only refusing light tenants' live requests could keep the job's deadline then. That was not built, since one tenant's large job could have all the others' refused for hours.

**Test.** `TestAnAcceptedBulkJobIsOnTimeThoughLiveWorkFillsTheCluster`, which is expected to fail.
