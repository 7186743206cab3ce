# T32: the last of five stores was never asked

An independent tester found this bug.

**How it showed.** With four stores of five paused, a finished result was 503 for as long as the pause lasted, if the store that ran was the last in the gateway's order.

**Cause.** A read of a segment or a file went to one more store every 2 s, so the fifth was asked just as the gateway's 8 s ran out.

**Fix.** Such reads reach every store within 4 s, however many there are.

**Test.** `TestAResultIsReadInTimeFromTheLastOfFiveStoresToBeAsked`.

**Cost.** With five stores, a read that takes over a second is made twice. That was two seconds. With three nothing has changed.
