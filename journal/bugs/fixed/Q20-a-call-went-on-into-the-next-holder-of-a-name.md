# Q20. A call went on into the next holder of a name

**How it showed.** It was found by reading, for a job's stream of results. If that stalled until the job had expired and another had its name, it went on with the other's lines, and ended as if it were whole.
Tests then showed the same of a `PUT` that waits, for a request or a job, and of the list of jobs, whose cursor was a name: it skipped every job before the new one. By reading, `infer`, a cancellation and the wait for one line had it too.
And `fetch` into a new folder joined today's `NAME.0` to yesterday's `NAME.1`. Only the list and `fetch` need no stall.

**Cause.** Each looked a name up twice. That was sound until retention freed names, as in [Q5](Q5-a-late-outcome-decided-the-next-job.md).

**Fix.** A call looks a name up once. Every later reading must have the same job's number, or the same request's header, or the answer is 404. A cursor has its job's time too, and answers 410 once that job is gone.
The job's number would be a cursor that lasts, but it would tell a tenant how many jobs the others send. `fetch` refuses a job that is older than the one before it.

The listing of outcomes goes by the log's positions, and was sound. So were the clients that hold a request or a job's digest: they refuse another's outcome.

**Test.** Those of `internal/role/gateway/expiry_test.go`, and `TestFetchDoesNotJoinTheJobsOfTwoInputs`.

**Cost.** One more reading of the ledger for each wait on an open job.
