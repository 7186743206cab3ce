# `submit` got no large claim through an ordinary uplink

**How it showed.** Over 40 Mbit/s, none of 64 images of 3 MB was accepted, and `submit` said that the cluster could not be reached.

**Cause.** It sent 64 bodies at once, and each had 15 s in all. They shared the link, timed out together and began again.

**Fix.** `Submit` has at most 2 MiB on its way, or one larger body. A call's time starts again with each 64 KiB that is sent or received. A gateway has its own limit for a body, and answered 400 when that ran out, which `submit` would have written down as "does not fit the model". It now answers 408, and the client tries again.

Below about a megabit a second those 2 MiB still timed out together. So a claim that has timed out, and that no other gateway has taken, is sent again alone, with more time for its last 256 KiB to leave the buffers. Sending it alone after any one time-out was tried first, and let one gateway that hangs hold up all the rest. The gateway's limit follows progress too ([G14](G14-a-large-body-had-twenty-seconds.md)). A link that carries less than 64 KiB in 15 s, which is 35 kbit/s, counts as broken.

**Test.** `TestLargeRequestsAreSentAFewAtATime`, `TestClaimsGetThroughAnUplinkOfAMegabit`, `TestClaimsGetThroughASlowerUplink`, `TestAClaimHasTimeToLeaveTheBuffersButNotForEver`, `TestOneGatewayThatHangsDoesNotPassForASlowUplink` and `TestACallTimesOutOnlyIfItMakesNoProgress` in `client`, and `TestABodyThatNeverArrivesRecordsNothing` in `internal/role/gateway`, which used to expect the 400.

**Cost.** Claims of over a megabyte are sent one at a time, even on a fast link. On a slow link, a claim's first attempt at each gateway may be wasted. If every gateway hangs, `Submit` takes up to three minutes to give up, and not 75 s. A body that is too slow gets 408, and not 400.
