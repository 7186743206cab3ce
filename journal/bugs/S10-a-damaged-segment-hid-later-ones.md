# On an only store, one damaged segment hid all later results

**How it showed.** Segment 3 of 50 had a flipped bit, and the store was killed and started. The result in segment 50 could not be read.

**Cause.** The index takes segments in order, and stopped at the first that was damaged.

**Fix.** The store follows the chain back from its state's head, and indexes all that it passes before it meets the gap. The archive's head stays before the gap, so no ID is said to be absent.

That leaves out the segments between two damaged ones, to which no chain of hashes leads. A second fix indexed them because they were in their places, at first unless the next one contradicted them, and then unless either neighbour did. Independent reviews broke both forms: a file from a backup of another history was served ([S26](S26-a-file-of-another-history-was-trusted.md)). A wrong answer is worse than none, so that fix was undone, and those results are unavailable until the later damaged file is put back.

One more thing is left, and has no safe fix. Nothing new is accepted until the file is put back, because any ID might be in it, and would then get a second outcome.

**Test.** `TestADamagedSegmentHidesNoLaterOne` in `internal/store/builtin/server`, and `TestWhatWasIndexedBeyondAGapIsUndoneByARewind` in `archive`. `TestAnOnlyStoreAcceptsBesideADamagedSegment` and `TestTwoDamagedSegmentsHideNoneBetweenThem` are expected to fail.

**Cost.** None.
