# T23: tasks that were done before the deadline did not count as progress

An independent tester found this bug. It is open.

**How it showed.** Both provers were given a sixtieth of their time, or less. They did five of a request's six tasks within 0.6 to 0.8 deadlines, and it failed at two, only 1.2 to 1.4 deadlines after the last task.
The documents said that it took two deadlines without a task. With a forty-fifth of their time they finished it.

**Cause.** `Workload.Complete` starts the served time afresh only for a batch that is already late ([T1](T1-an-outage-failed-a-backlog-that-was-being-worked-off.md)). So all of the first deadline counts as stalling, however many tasks were done in it.

**Fix.** None has been tried, and the documents now give the true bound. It is not enough to drop the condition. The served time starts afresh for all requests at once, so other traffic would keep one that
can't be proved open for forty deadlines. A task should count for the requests of its own batch and for younger ones, which takes a count for each.

**Test.** `TestATaskThatIsDoneBeforeTheDeadlineCountsAsProgress` is marked as expected to fail.

**Cost.** The requests must be sent again under new IDs. No result is wrong or lost.
