# P3: an outage failed every request that it held up

An independent check of the promises of 09d26a3 found this bug.

**How it showed.** Twenty requests were accepted, and two stores of three, or all the provers, were paused for 42 s under a deadline of 20 s. All twenty were failed
0.2 s after the nodes came back, though they could have been proved in 3 s. Their IDs were spent for good.

**Cause.** A request was failed by its age alone.

**Fix.** Only the time with a quorum, and with a prover that could take the request, counts towards twice the deadline. A write of outcomes that is stuck counts as no
quorum, since a bucket can be down while the database answers. A pause of the scheduler itself counts for one second. A request also fails at forty deadlines, once
it has had one whole deadline with a quorum.

Nor does a request fail at twice the deadline while tasks of late batches are still being done, since provers that are busy with older work can't take it. That is for C10, and
`TestABacklogThatIsBeingWorkedOffFailsNoRequest` shows it.

A new scheduler starts both counts from zero. That alone would let a request stay open for ever if each term were shorter than a deadline, as when a seal always takes too long.
So a gateway keeps its counts from one of its terms to the next. Since C41 they are saved too, and P17 and T1 have changed what counts.

**Test.** `internal/role/scheduler/plan/expiry_test.go` holds both bounds to a second, from both sides. `internal/role/scheduler` has both with real stores, and
`TestTimeWithoutTheStoresDoesNotCountTowardsFailure` and `TestSchedulersWithShortTermsStillFailARequest`. `TestANewSchedulerGrantsNoNewDeadline` demanded the bug, and
`TestANewSchedulerProvesARequestThatWaitedForIt` has replaced it.

**Cost.** A request that nobody can prove stays open for an hour by default, where it failed after three minutes, and holds its memory for so long. A change of scheduler
can delay a failure by up to two deadlines. `infer` and `load` still wait for about two deadlines, so after that they report a request as pending or lost, and not as failed.
`submit` waits two hours, which covers forty deadlines of up to three minutes. The audit assumes no bound. Promise 23 of the saved list gives way to promises 14 and 24.
