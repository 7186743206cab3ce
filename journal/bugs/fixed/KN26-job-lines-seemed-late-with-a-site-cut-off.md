# KN26. Jobs' lines seemed late with a site cut off

An audit of what the project had admitted listed this. In [a run of the peak](../../three-sites.md#the-fourth-run), 984 lines were up to 19 s late. The load generator was blamed and changed, with no test and no second run.

**Cause.** The generator timed a job's lines one after another, and after each it waited for room in the queue of scores to check. So its own backlog counted in the next line's latency. All the late lines were of one generator, whose lone requests were on time.

**Fix.** That queue has room for every request.

**Test.** `TestASlowCheckOfTheScoresMakesNoLineLate` fails with the old queue.

We also played the scene `zone-silent` on one machine of three cores, with the demo model. The scheduler's zone was frozen after 33 s, and stayed so. Nothing was refused, failed or late, under a deadline of 90 s.

| Requests a second | Requests | Lines of standard jobs | The slowest of those | The slowest request |
|---|---|---|---|---|
| 600 | 66,122 | 13,251 | 44 s | 44 s |
| 2,500 | 249,986 | 50,078 | 38 s | 78 s |

The run on 192 cores, with its 200 versions, has not been repeated.

**Cost.** None to the cluster.
