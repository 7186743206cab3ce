# T1: an outage failed a backlog that was being worked off

An independent tester found this bug.

**How it showed.** Slowed provers were finishing requests that were over two deadlines old. After 8 s with no quorum, or a pause of the provers, all that were left failed. In the simulator an election failed 40,597.

**Cause.** The requests' served time had passed two deadlines. All that spared them was the time of the last progress, which ran on through an outage, and which a new term forgot while it kept the counts.

**Fix.** Progress on a late batch starts the served time afresh, so there is one count. A count that may be out of date leaves a request at least a deadline.

**Fixes that failed.** Capping the counts at the end of a term cured the election, but not the pause.

**Test.** `TestAnOutageDoesNotUseUpTheTimeThatProgressHasGiven` and `TestNorDoesAnElectionWhileItIsWorkedOff`. On real processes none of 253 pending requests failed after the loss of quorum, and none of 108 after the pause.

**Cost.** A request fails two deadlines after the last progress on a late batch, and not one. Earlier progress has counted since [T23](T23-tasks-done-before-the-deadline-did-not-count-as-progress.md). Provers that finish no task at all in two deadlines still fail it: nothing tells them from provers that stall.
That was T1b. [Served time](../../served-time.md) ended it, by giving up the failure at twice the deadline.
A request whose seal ends every term is now failed at forty deadlines.

**Why T1b stayed open.** Between fetching a task's input and delivering its answer, a prover sends the scheduler only heartbeats. A heartbeat (`duty.Offer`) gives its session, its memory and its loaded versions, and nothing of
how far a task has got. One that is too slow to send heartbeats on time already stops the count. One that sends them gives the scheduler the very same events as one that stalls, until its answer comes. The planner is a function
of its events, so at twice the deadline it must fail the request in both cases or in neither. Neither would be safe, since the bound of forty deadlines holds whatever provers do. But it would give up the bound of twice the deadline
for provers that stall, which [P3](P3-an-outage-failed-the-requests-that-it-held-up.md) keeps and `TestRequestFailsExplicitlyAtTwiceTheDeadline` demands.

A new report of progress within a task would tell an honest slow prover from an honest one that hangs. It could not be checked, so a liar could hold a request for forty deadlines, though no longer. It would have to come
from inside the proof system's loops, since a prover that hangs also uses processor time for its heartbeats. We have not built that. A deadline that is long beside the slowest task avoids the bug.
