# WS4. Replacing a failed disk outlasted the pact

**Found by** an independent test of the fix of [KN17](KN17-a-live-majority-waits-after-a-pause.md), which caused it. No release had it.

**How it showed.** Beside a silent zone, a store whose disk had failed was stopped cleanly for 30 s. It then waited for the zone.

**Cause.** Only a store that had a leader told the guarantors that it was stopping.

**Fix.** Any store in a pact does.

**Test.** `TestBesideASilentZoneAFailedDiskMayTakeLongToReplace`.

**Cost.** None.
