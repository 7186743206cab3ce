# P4. A gateway that was cut off kept its callers waiting

**How it showed.** Beside one gateway that could not reach the stores, up to 23% of the results reached the Go client late. Each call there took 8 s to get its 503, and a wait took 19. K12's page has the client's half.

**Cause.** Every call found out for itself, by timing out, that the stores were gone.

**Fix.** Package `contact` notices within about 5 s that no store answers, or that none has a quorum. A call that needs what is lost then waits half a second, and so do those already in progress. Nothing is refused untried, so the gateway serves again as soon as the stores answer.
A read is cut short only if no store answers at all, since an outcome can be read from one. So a gateway that reaches only a minority, or the bucket and not the database, still took 8 s over a submission or a read of an open request. Its waits end early. That was fixed later, as [G18](G18-a-minority-kept-callers-waiting.md).
An independent review found that with the bucket alone the waits did not end early either, since a bucket that answers is said to have a quorum. A majority now also needs more than half of the stores to be reached.

**Test.** `TestCallsEndEarlyOnlyIfTheyAreHopeless` and `TestTheBucketAloneIsNoMajority`, on a fake clock, and `TestAGatewayThatIsCutOffDoesNotKeepItsCallersWaiting`.

**Cost.** A call that used to outlast an outage of 4 to 8 s now gets 503, and must be sent again. So may a call to stores that take over 3 s for every answer.
