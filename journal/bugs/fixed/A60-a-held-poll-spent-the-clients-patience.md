# A60: `submit` gave up while a gateway was answering

An independent tester found this bug at dfa11fa.

**How it showed.** Results took over a minute, and the gateways were restarted one at a time, twice, 62 s apart. `submit` exited 3, though one gateway was there throughout.

**Cause.** The minute of patience began at the first round in which every gateway had failed, and the long polls that healthy gateways then held were counted in it.

**Fix.** After a round of polls has failed, the client asks with no wait. Any answer to that is a success, and the next poll has its own patience. A publication is not treated so.

**Fixes that failed.** At first the patience began again after a poll that was held for over 15 s. An independent tester broke that with restarts 10 s apart (A85).

**Test.** `TestAPollThatWasHeldIsNotTimeWithoutAGateway`.

**Cost.** One more call after each poll that fails.
