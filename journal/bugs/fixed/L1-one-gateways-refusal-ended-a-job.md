# L1: one gateway's refusal ended a job

An independent tester found this bug.

**How it showed.** `submit` had a healthy gateway, and another behind a proxy that answered everything with its own page. A 404 or 403 stopped the job. A 400 or 413 gave half of the sound claims "the request does not fit the model" or "too large", and on a second run raised the alarm of a fork.

**Cause.** The client took any refusal of a submission as final, and any 400 to a call for a proof of consistency as a fork. It did not tell a proxy's page from a gateway's answer.

**Fixes that failed.** Counting a page as a failure made the shared poll wait for a minute behind a proxy that bars it, where the client should ask alone. `TestAWaitThatCannotBeSharedIsMadeAlone` showed that.

**Fix.** A page that is not in a gateway's own words is a failure of that gateway, and says nothing of a request. A gateway's own refusal, if it would end a request or a job, stands only once the other gateways that are up have been asked. If one says that a request has failed and another that it is pending, the log decides.

**Test.** `TestNoAnswerOfOneGatewayEndsARequestBesideAnHonestOne`, `TestAProxysPageSaysNothingOfARequest`, `TestARefusalStandsBesideAGatewayThatIsDown` and `TestOnlyTheLogDecidesBetweenPendingAndFailed`. The gateways that the older tests fake now refuse with a body, as real ones do.

**Cost.** A true refusal takes one call at each gateway. L20 to L27 were found in this fix. If every gateway is behind a proxy that refuses everything, the client tries for its whole patience, and then says that the cluster could not be reached. Without the log's key, one gateway's word that a request has failed is still believed while the others say that it is pending.
