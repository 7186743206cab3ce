# T21: a long outage failed requests as the stores returned

An independent tester found this bug. It is open.

**How it showed.** The provers were paused for 1.3 deadlines, and then two stores of three for forty. The new scheduler failed all three requests 50 ms after its election, beside two healthy provers.
With a full backlog the outage of the stores was enough: all 352 open requests failed within a deadline of the return, while their batches were being proved again. After an outage of three deadlines none did.

**Cause.** A request fails at the age of forty deadlines once it has had one whole deadline with a quorum (`Planner.expire`). Its age counts outages, and that one deadline may lie partly or wholly before the outage,
with no prover in it. This rule takes no notice of progress either.

**Fix.** None has been tried. The rule could ask for a deadline of quorum since the last outage, or wait while late work makes progress. Either gives up the bound of [P3](P3-an-outage-failed-the-requests-that-it-held-up.md),
by which every request ends. A quorum that comes and goes would keep a request open for ever, so a further bound would be needed, and the count would have to outlast elections ([C41](C41-each-new-scheduler-began-the-counts-again.md)).

The same rule also fires in a term that lasts through the outage, so a fix must cover that too.

**Test.** `TestALongOutageOfTheStoresFailsNoRequestAsTheyReturn` is marked as expected to fail.

**Cost.** The requests must be sent again under new IDs. No result is wrong or lost.
