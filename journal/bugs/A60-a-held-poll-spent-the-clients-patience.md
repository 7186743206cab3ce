# A60: `submit` gave up while a gateway was answering

An independent tester found this bug at dfa11fa.

**How it showed.** Results took over a minute, and the gateways were restarted one at a time, twice, 62 s apart. `submit` exited 3, though one gateway was there throughout.

**Cause.** The minute of patience began at the first round in which every gateway had failed, and the long polls that healthy gateways then held were counted in it.

**Fix.** The patience starts again after a poll that was held for over 15 s. A gateway that is cut off or frozen is found out sooner than that. A publication is not treated so, since a proxy that always cuts it would make it go on for ever.

**Test.** `TestAPollThatWasHeldIsNotTimeWithoutAGateway`.

**Cost.** Behind a proxy that holds every poll for over 15 s and then fails, a wait ends only at its own limit.
