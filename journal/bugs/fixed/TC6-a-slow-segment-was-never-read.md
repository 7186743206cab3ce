# TC6. A segment that took over 8 s was never read

**Found by** an independent test of the core, with a slow bucket.

**How it showed.** A segment of 17 MB took 12 s to come. Its results got 503 at every try.

**Cause.** A gateway gave each read the 8 s that a caller waits, and the next call began again.

**Fix.** One read at a time goes on after its callers have had their 503, for up to 256 s, and leaves its segment in the cache. A longer limit for all reads would let four lost segments stop every other.
Each new attempt also waits longer for the bucket's first byte, since a proxy may buffer the object.
Writes had the same fault: a large segment was cut off after 5 s, to be dated again. It now has a second more for each MiB.

**Test.** `TestASegmentThatTakesLongerThanAnyCallIsStillRead`, `TestASecondReadOutlastsAProxyThatBuffers` and `TestALargeSegmentIsStoredAtTheFirstTry`.

**Cost.** Memory for one more segment.

**What is left.** A scheduler whose one write takes over 20 s still gives way to another. The first read of a job's line by its ID needs all of that job's segments, and gets 503 until they have come.
