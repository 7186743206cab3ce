# A gateway whose only authority was retired left replicas with none

**How it showed.** An independent review had a gateway that had missed a replacement hear of the retirement, as it would from a database. It certified a replica, and gave it an empty list of authorities. The replica could then verify no gateway, so it could not enrol again until it was restarted.

**Cause.** The fix of U5 let a gateway lose its authority, and enrolment did not allow for that.

**Fix.** A gateway with no authority or no enrolment token left certifies nobody. It does not call the token wrong either, so the replica keeps trying the others.

**Test.** `TestAGatewayWhoseAuthorityIsRetiredCertifiesNoReplica` in `internal/node/rpc`.

**Cost.** None.
