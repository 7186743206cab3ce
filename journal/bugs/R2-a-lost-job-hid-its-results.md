# R2. A lost job hid results that had been reported done

**How it showed.** In `make run-external`, two jobs were accepted and finished after a snapshot of the database, which then went back to it. After `store go-on`, their lines' outcomes and receipts answered 410. The guide says that no result in the bucket is lost. Only the listing still had them.

**Cause.** The go-on rebuilds such a job from its segments, and marks it lost. A gateway refused every call about a lost job.

**Fix.** A decided line is served as before. The job itself, its stream of results and its other lines still answer 410, since nothing says how many lines it had.

**The checker.** Its fault waited only for lone requests to finish, and now waits for jobs too. Its judge excuses one answer more: a 410 to a job that is sent again, if that job was accepted in the stretch that the database lost.

**Tests.** `TestALostJobKeepsItsDecidedLines`, and `TestARollbackExcusesOnlyTheRecordsOfItsOwnJobs` for the judge.

**The rest, in 0.2.1.** A job's record now goes to the bucket with its first lines ([the design](../old-databases.md)). So a go-on brings a finished job back whole, with its stream and its place in the list. `TestAFinishedJobOutlastsItsDatabase` shows it. A job that 0.2.0 began has no such record, and one that was still open stays lost.
