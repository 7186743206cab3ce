# T23: tasks that were done before the deadline did not count as progress

An independent tester found this bug.

**How it showed.** Both provers were given a sixtieth of their time, or less. They did five of a request's six tasks within 0.6 to 0.8 deadlines, and it failed at two, only 1.2 to 1.4 deadlines after the last task.
The documents said that it took two deadlines without a task. With a forty-fifth of their time they finished it.

**Cause.** `Workload.Complete` started the served time afresh only for a batch that was already late ([T1](T1-an-outage-failed-a-backlog-that-was-being-worked-off.md)). So all of the first deadline counted as stalling, however many tasks were done in it.

**Fix.** A task that is done starts the served time afresh for the requests of its batch and for all younger ones, which wait behind it. A late batch still counts for every request.
It is not enough to drop the condition, since other traffic would then keep a request that can't be proved open for forty deadlines.

**Test.** `TestATaskThatIsDoneBeforeTheDeadlineCountsAsProgress`, `TestProgressCountsForTheRequestsBehindIt` and `TestProgressOutlastsAnElectionThatFollowsItAtOnce`. `TestYoungerTrafficKeepsNoRequestOpen` holds the other side.
On real processes, provers with a sixtieth of their time now finish the request. With an eightieth it failed 2.5 deadlines after the last task, which is T1b.

**Cost.** A request that can't be proved fails two deadlines after its last task, and so up to a deadline later than before. Four times a second the scheduler visits the requests that have had progress, which may be all that are open.
If a task is done between the last handover and a change of gateway, the next scheduler may leave the request only one deadline.
