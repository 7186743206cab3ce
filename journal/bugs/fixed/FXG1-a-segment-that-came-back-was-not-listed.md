# FXG1. A segment that came back was not listed or counted

**Found by** an independent test of the fixes for lost outcomes.

**How it showed.** Release 0.3.0 gave up a segment, whose IDs stayed spent. After the upgrade the stores got new disks, and the file was put back. Its request got 200, but the listing lacked it and said that it was whole.

**Cause.** That release kept no counts of a lost segment, so a rebuilt index had no position for it. [LED7](LED7-a-segment-that-came-back-left-its-ids-free.md)'s fix entered a segment again only if its IDs had been freed.

**Fix.** Every given-up segment that is back is entered again. A store also asks the others for one whose stub has no counts.

**Test.** `TestASegmentThatWasLostWithItsCountsIsListedOnceItIsBack` failed before the fix.

**Cost.** Each store reads the stubs of all given-up segments once a second, in a tenth of the time at most.
