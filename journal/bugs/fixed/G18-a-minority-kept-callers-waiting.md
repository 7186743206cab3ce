# G18. A gateway that reached only a minority took 8 s to say so

**Who found it.** The author of the fix for [P4](P4-a-gateway-that-was-cut-off-kept-callers-waiting.md), and an independent review of it.

**How it showed.** With one store of three in reach, or the bucket and not the database, a submission or a read of an open request got its 503 after 8 s.

**Cause.** Such a call may find an outcome in a single store, so it was cut short only if no store answered at all.

**Fix.** Once the quorum is known to be lost, the gateway asks the stores for the outcome. The call ends as soon as some have answered and none has it. While none answers it goes on, since one may be starting.
The bucket alone knows of no request and no active version, so it counts as no store for those calls. With two of three real stores paused, the 503 now takes 1.0 to 1.4 s, and finished requests are still served.

**Test.** `TestASubmissionThatReachesOnlyAMinorityEndsEarly`, and `TestWithNoQuorumACallAboutARequestFindsItsOutcomeOrFailsSoon`.

**Cost.** A submission that used to outlast a loss of quorum of 4 to 8 s now gets 503, and must be sent again. So does a read with no quorum, if one store says that it has no outcome and the one that has it takes over a second.
