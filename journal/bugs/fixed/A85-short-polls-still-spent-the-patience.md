# A85: polls that were cut off sooner still spent the patience

An independent tester found this bug in the fix for A60.

**How it showed.** Two gateways were restarted in turn, 10 s apart. `submit` exited 3 after 80 s, though one always answered.

**Cause.** Only a poll that was held for over 15 s counted as a sign of life.

**Fix.** After a failure the client asks with no wait, as the page of A60 now says.

**Test.** `TestAPollThatWasHeldIsNotTimeWithoutAGateway`, which now cuts off four polls of a second each, under half a second of patience.

**Cost.** None beyond A60's.
