# L29: one 503 let a false alarm of a fork stand

An independent tester found this bug by reading the fix for L1.

**How it showed.** One gateway denied a size that had been signed, and the honest one failed a single call. The client reported a fork.

**Cause.** A refusal stands once the gateways that are up have been asked, and the honest one counted as down.

**Fix.** That refusal accuses the operator, so it waits for the other gateways for the client's whole patience.

**Test.** `TestNoForkIsReportedWhileTheHonestGatewayIsAwayForAMoment`.

**Cost.** Beside a gateway that stays down, such a fork is reported after a minute. A false refusal of a submission can still stand while every honest gateway is failing, but that spends no ID.
