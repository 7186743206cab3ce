# O41, O43: an authority that began next month, and a clock that was not wrong

**Who found it.** An independent tester.

**How it showed.** O41: the operator worked on the host of one of two gateways, whose clock was a month ahead. A new authority passed the check of S60. After the clock was set and the authority replaced again, no tenant could connect. O43: during an upgrade, no certificate could be issued.

**Cause.** A tie passed the check. Every later chain passed through the authority that was not yet valid. And an older gateway tells no time, which was taken for the year 1.

**Fix.** An authority, and the link to it, are valid from 1970, so a clock that is ahead harms only certificates that the next run replaces. That holds even if no gateway answers. A tie refuses. A gateway that tells no time is not counted.

**Test.** `TestAnAuthorityFromAClockThatWasAheadBreaksNoLaterChain` in `internal/node/pki`. `TestOneGatewayOfTwoDoesNotVouchForAClock` and `TestAGatewayThatTellsNoTimeIsNotTakenToHaveAWrongOne` in `internal/node/deploy`.

**Cost.** If one of two gateways has the wrong clock, it must be set or stopped before a certificate can be issued.
