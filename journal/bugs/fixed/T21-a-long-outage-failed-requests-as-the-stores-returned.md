# T21: a long outage failed requests as the stores returned

An independent tester found this bug.

**How it showed.** The provers were paused for 1.3 deadlines, and then two stores of three for forty. The new scheduler failed all three requests 50 ms after its election, beside two healthy provers.
With a full backlog the outage of the stores was enough: all 352 open requests failed within a deadline of the return, while their batches were being proved again. After an outage of three deadlines none did.

**Cause.** A request failed at the age of forty deadlines once it had had one whole deadline with a quorum (`Planner.expire`). Its age counts outages, and that one deadline could lie partly or wholly before the outage,
with no prover in it. So the rule also fired in the midst of an outage, if the term lasted. The failure at twice the deadline had the same flaw: a request that had used nearly all its time before an outage failed just after it.

**Fix.** No request fails while there is no quorum, and both failures wait for a deadline of quorum with no break. A pause of the scheduler is a break too. An election is not, or [C41](C41-each-new-scheduler-began-the-counts-again.md)
would be back. A new scheduler can't know what the stores did since the last count, so it takes a gap of over 5 s and an eighth of a deadline for a break. A handover is dated by its counts, and not by its saving, which may follow a pause.

A quorum that keeps coming and going would then keep a request open for ever. So one also fails once it has had fifty deadlines with a quorum in all, of which at least ten came after the age of forty.
That count is taken from a handover of any age, unless the deadline has been changed.

**Test.** `TestALongOutageOfTheStoresFailsNoRequestAsTheyReturn`, `TestTheLastDeadlineIsAnUnbrokenOneAfterTheOutage`, `TestARequestThatWasAboutToFailGetsADeadlineAfterAnOutageToo`,
`TestARequestEndsThoughTheQuorumNeverLastsForADeadline` and `TestAnOutageAfterTheHandoverStartsOnlyTheLastDeadlineAfresh`. On real processes the three requests of the first case now have their results about 5 s after the return.
None of a full backlog failed either, which took 16 s of a deadline of 20.

**Cost.** Each break can put off a failure by a deadline. Beside stores that often take over 2 s to answer, a request that can't be proved may stay open for fifty deadlines with a quorum. The handover has two more fields.

**What was left.** A backlog that needed more than that one deadline still failed. [Served time](../../served-time.md) ended that, and replaced this fix. `TestABacklogOutlastsALongOutageOfTheStores` shows it.
