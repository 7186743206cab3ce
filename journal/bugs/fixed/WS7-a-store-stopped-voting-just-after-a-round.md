# WS7. A store stopped voting just after a round

**Found by** an independent test of the fix of [KN17](KN17-a-live-majority-waits-after-a-pause.md).

**How it showed.** As [WS3](WS3-a-round-that-was-cut-short-stopped-a-live-majority.md), but B was lost just after the round.

**Cause.** A had not settled again, so it counted as a store that may have an old log. And a promise that a round made never lapsed.

**Fix.** A store that has forgotten nothing may leave the pact unsettled. Each store of a round renews the others' promises, so that they can lapse.

**Test.** WS3's, in which A also leaves unsettled.

**Cost.** None.
