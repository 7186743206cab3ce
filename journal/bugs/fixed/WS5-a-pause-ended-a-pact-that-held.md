# WS5. A pause ended a pact that still held

**Found by** an independent test of the fix of [KN17](KN17-a-live-majority-waits-after-a-pause.md), which caused it. No release had it.

**How it showed.** Two of five stores were silent. One was restarting, and another was paused for 28 s. All three then waited for the zone.

**Cause.** A guarantor gave up at any long gap between renewals.

**Fix.** A renewal names its promise. A gap counts only if that is no longer the same one.

**Test.** `TestAGuaranteeOutlastsAPauseOfAStoreThatKeepsItsPromise`.

**Cost.** None.
