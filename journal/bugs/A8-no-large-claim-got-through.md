# `submit` got no large claim through an ordinary uplink

**How it showed.** Over 40 Mbit/s, none of 64 images of 3 MB was accepted, and `submit` said that the cluster could not be reached.

**Cause.** It sent 64 bodies at once, and each had 15 s in all. They shared the link, timed out together and began again.

**Fix.** `Submit` has at most 2 MiB on its way, or one larger body. A call's time starts again with each 64 KiB that is sent or received. A gateway has its own limit for a body, and answered 400 when that ran out, which `submit` would have written down as "does not fit the model". It now answers 408, and the client tries again. What is left: an uplink below about a megabit a second can still be too slow for that limit, since the bytes in flight don't follow the link's speed, and so can one claim that takes over 20 s by itself.

**Test.** `TestLargeRequestsAreSentAFewAtATime`, `TestClaimsGetThroughAnUplinkOfAMegabit` and `TestACallTimesOutOnlyIfItMakesNoProgress` in `client`, and `TestABodyThatNeverArrivesRecordsNothing` in `internal/gateway`, which used to expect the 400. `TestClaimsGetThroughASlowerUplink` is expected to fail.

**Cost.** Claims of over a megabyte are sent one at a time, even on a fast link. A body that is too slow gets 408, and not 400.
