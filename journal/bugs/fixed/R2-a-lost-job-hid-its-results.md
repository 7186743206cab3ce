# R2. A lost job hid results that had been reported done

**How it showed.** In `make run-external`, two jobs were accepted and finished after a snapshot of the database, which then went back to it. After `store go-on`, their lines' outcomes and receipts answered 410. The guide says that no result in the bucket is lost. Only the listing still had them.

**Cause.** The go-on rebuilds such a job from its segments, and marks it lost. A gateway refused every call about a lost job.

**Fix.** A decided line is served as before. The job itself, its stream of results and its other lines still answer 410, since nothing says how many lines it had.

**The checker.** Its fault waited only for lone requests to finish, and now waits for jobs too. Its judge excuses one answer more: a 410 to a job that is sent again, if that job was accepted in the stretch that the database lost.

**Tests.** `TestALostJobKeepsItsDecidedLines`, and `TestARollbackExcusesOnlyTheRecordsOfItsOwnJobs` for the judge.

**The rest, in 0.2.1.** A job's record now goes to the bucket with its first lines ([the design](../../old-databases.md)). So a go-on brings a finished job back whole, with its stream and its place in the list. `TestAFinishedJobOutlastsItsDatabase` shows it. A job that 0.2.0 began has no such record, and one that was still open stays lost. The judge excuses that 410 no more, and the test of the excuse is gone with it. The fault still waits for open work to end.

**Why open work stayed lost.** The database has the only copy of a lone request's input, and of a job's acceptance or cancellation until its first outcome. The bucket has just their count. Two histories that differ in one claim leave the same bucket, so no go-on can bring back the right one.
Only storing more would help. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Write each input to the bucket before its commit | A go-on could not tell an accepted request from its rival that got 409, or from one that got 429 |
| Write it after the commit, before the 202 | Any gateway may confirm the request, so each would have to copy every input. All inputs would then stay in the bucket, unless its keys get a new right to delete. And a go-on would give a second outcome to a request whose first has expired |
| Let a scheduler copy all open work every few seconds | Most requests end sooner. A job would come back without its cancellation |

The second copy of open work is the synchronous standby, and a go-on is for when that is lost too.

**In 0.3.0** what was left was stated as [a limit](../../limits.md).

**In 0.3.1** an independent reading of the limits showed that this one could be cured. Open work now has [copies in the bucket](../../copies-of-open-work.md), from which a go-on or a restore opens it again. That page has the cost.
`TestAnOpenRequestOutlastsItsDatabase`, `TestOpenWorkOutlastsTwoLossesOfItsDatabase` and `TestWorkThatAnotherGatewayConfirmsOutlastsItsDatabase` failed before.

**The last of it.** A job that ended under 0.2.0 has no record in the bucket until it is filed. `store migrate` filed for 20 s and left the rest to the scheduler, which never files the last 31. It now files them all, before any node of this release can run.
`TestEveryEndedJobIsFiledHoweverLongThatTakes` covers the loop, and was not run against the old one. `TestAFinishedJobOfTheEarlierReleaseOutlastsItsDatabase` now files as the migration does, and fails without that.
The stop grows with the jobs that were never filed, by [about a second for 7,000](../../filing-jobs.md). A cluster that has run 0.3.0 has almost none.
