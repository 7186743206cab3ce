# Copies of open work in the bucket

**The problem.** On PostgreSQL and S3 the database had the only record of a request between its 202 and its outcome. If the database and its standbys all lost that commit, the request vanished ([R2](bugs/fixed/R2-a-lost-job-hid-its-results.md)).
The main job is a verified score within a second, so a cure must not add a round trip to an acceptance.

| Option | Verdict |
|---|---|
| Write the input before the commit | No. It is a serial round trip, and a go-on could not tell an accepted request from a rival that got 409 |
| Write only the ID, and fail the request | No. It is the same write, and the tenant gets a failure in place of a score. The scheduler would also need a kind of request that has no input |
| Put the inputs in the change's marker | No. A marker covers every earlier change, whoever made it, and must stay for good. Inputs must go |
| A high-water mark of the copies, in the database | No. Raising it is a second writing transaction, and a gateway that dies leaves a gap below it |
| A second object, written beside the marker | **Chosen** |

**Three objections had kept this from being built.**

- *Any gateway may confirm a request.* So a gateway that is asked about work which it has not copied reads the record, and copies it. It remembers the last 131,072. The worst case is one copy for each gateway.
- *The bucket's keys may not delete.* They may under `pieces/`, so the copies are in `pieces/open/`. A copy's name has the range of its sequence numbers, so the sweep reads no object.
- *A stale copy would give a second outcome to a request whose first has expired.* A copy names the head at which its work was open. The repair takes it when its replay reaches that head, and the later segments decide the work as they do an old database's. No new rule was needed for expiries, names that are used again, or lost segments.

Each incarnation begins with copies of all that is open, and so does the migration. So a repair reads only the last incarnation's, and a late copy of abandoned work opens nothing.
Release 0.3.0 passes over the folder, so its go-on would lose that work. At first the bucket had [no fence against it](bugs/fixed/FXE2-an-earlier-release-went-on-without-the-copies.md).

## Cost

`BenchmarkAccept`, 200 acceptances of 1 KiB in a row, on four cores of a crowded machine, with PostgreSQL, its standby and SeaweedFS on the same cores. The two builds took turns.

| Delay of each call to the bucket | Median before, in ms | After | Slowest 1% before | After |
|---|---|---|---|---|
| none | 25.1, 30.7, 28.2 | 26.3, 35.9, 28.2 | 32, 78, 69 | 44, 80, 44 |
| 25 ms | 52.0, 60.1, 56.1 | 51.9, 61.2, 59.3 | 66, 100, 74 | 74, 125, 78 |

So the median grows by about 2 ms, which is within the noise between runs, and no round trip is added. The greatest rate was not measured again.
An accepting transaction makes three calls to the bucket, and not two, and later a deletion. A first read at another gateway adds a transaction and a write. Each gateway and scheduler lists the folder every 15 s.

A copy stays until the last of its requests is decided. So the input of a decided request, or of an erased tenant's, can stay as ciphertext beside a slower request of the same commit.
