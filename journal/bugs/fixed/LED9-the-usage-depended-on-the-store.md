# LED9. The usage depended on which store was asked

**Found by** an independent test of other tests' leads.

**How it showed.** After a segment of 500 results was given up and the stores got new disks, the day's results were now 502 and now 2.

**Cause.** A lost segment's stub had no counts. An index that was kept still had them in its sums, and one that was rebuilt did not.

**Fix.** The second copy of each header has the segment's counts beside it, and the stub takes them from there. The scrub adds them to the copies of earlier releases.

**Test.** `TestAGivenUpSegmentIsCountedAtEveryStore` failed before the fix.

**Cost.** Each segment that is not cold has its counts on disk once more, compressed.
