# L20: an ID of another version waited for a gateway that was off

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** A job was run again with only the new version pinned, and one of three gateways off. Each ID that had been spent on the old version took ten minutes.

**Cause.** That honest answer matches `ErrUnverified`, so it counted as a false one, which waits for the gateways that are down.

**Fix.** It is a refusal like any other, and stands once the gateways that are up have been asked.

**Test.** `TestAnIDThatWasSpentOnAnotherVersionWaitsForNoGateway`.

**Cost.** None.
