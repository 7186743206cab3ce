# On an only store, one damaged segment hid all later results

**How it showed.** Segment 3 of 50 had a flipped bit, and the store was killed and started. The result in segment 50 could not be read.

**Cause.** The index takes segments in order, and stopped at the first that was damaged.

**Fix.** The store follows the chain back from its state's head, and indexes all that it passes before it meets the gap. The archive's head stays before the gap, so no ID is said to be absent.

Two things are left. Segments between two damaged ones are not served, because no chain of hashes leads to them. And nothing new is accepted until the file is put back, because any ID might be in it.

**Test.** `TestADamagedSegmentHidesNoLaterOne` in `internal/store/builtin/server`, and `TestWhatWasIndexedBeyondAGapIsUndoneByARewind` in `archive`. `TestTwoDamagedSegmentsHideNoneBetweenThem` is expected to fail.

**Cost.** None.
