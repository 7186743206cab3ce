# KN28. Later live work could make a bulk job late

An audit of what the project had admitted listed this. In simulation an idle cluster took the largest job that it would, due in six minutes, and forty tenants then began to send live requests.

**Cause.** Live requests within their tenants' shares were never refused for the sake of a bulk job. And a flood could spend the room that admission had left for a lost zone.

**Fix.** Later work gives way in four steps (`plan/headroom/jobs.go`). A flood is refused once the job could not outlast a lost zone. Standard work is refused once the job has no slack beside live work.
When the job needs two thirds of the cluster, live batches grow, so that their fixed costs fall. Last, live requests are answered busy, as far as the job needs.

| Provers | Live requests a second | Lines on time before | Now | Live requests refused now |
|---|---|---|---|---|
| 1 | 20 | 83% | all | 3% |
| 1 | 100 | 58% | all | 12% |
| 3 | 600 | all | all | none |
| 3 | 1,350, an overload | 34% | all | 35% |

**What failed.**

- Giving a job up once its work exceeded its time. That counted a nearly finished batch in full, so jobs were given up in their last minute.
- Refusals alone, with no larger batches. The first two rows then had 23% and 44% refused.
- A slack of 14% of the time left, and no more. It vanishes at the end, and the last lines were late.
- Refusing live work for every job. Jobs of ten lines with tight deadlines then had 0.5% of the brief's load refused. Now a job is guarded only once it, with the backlog before it, has exceeded the target latency.

**Test.** `TestAnAcceptedBulkJobIsOnTimeThoughLiveWorkFillsTheCluster`, `TestAnAcceptedBulkJobOutlastsAZoneThatIsLostAfterAFlood` and `TestSmallBulkJobsThatAreDueSoonHaveNoLiveWorkRefused`.

**Cost.** Bulk jobs that fill an idle cluster can have other tenants' live work slowed, and then refused, until their deadline. With three equal zones that takes a live load of about half of the cluster, over the jobs' whole time.
The brief's load alone had nothing refused or late in three runs on 32 cores. Its p99 was 4.7, 5.2 and 4.5 s, and in the alternate runs of the earlier code 7.4, 4.6 and 4.4.

The table is from before [WK3](fixed/WK3-a-tight-bulk-job-had-light-live-work-refused.md), which added a reserve for live work.
