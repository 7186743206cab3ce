# On an only store, one damaged segment hid all later results

**How it showed.** Segment 3 of 50 had a flipped bit, and the store was killed and started. The result in segment 50 could not be read.

**Cause.** The index takes segments in order, and stopped at the first that was damaged.

**Fix.** The store follows the chain back from its state's head, and indexes all that it passes before it meets the gap. The archive's head stays before the gap, so no ID is said to be absent.

That first fix left out the segments between two damaged ones, to which no chain of hashes leads. They are now indexed because they are in their places, where only a committed segment is put, unless two neighbours contradict each other. An independent review broke the first form of that rule, which compared a segment only with the next one: a file that was put back from a backup of another history was served, though it did not follow the one before it. Such a file with a gap on both sides is still taken for a right one, which is the known issue S26.

One more thing is left, and has no safe fix. Nothing new is accepted until the file is put back, because any ID might be in it, and would then get a second outcome.

**Test.** `TestADamagedSegmentHidesNoLaterOne` and `TestTwoDamagedSegmentsHideNoneBetweenThem` in `internal/store/builtin/server`; `TestWhatWasIndexedBeyondAGapIsUndoneByARewind`, `TestASegmentThatItsParentContradictsIsNotIndexed` and `TestBetweenGapsNothingIsIndexedThatALaterSegmentContradicts` in `archive`. `TestAnOnlyStoreAcceptsBesideADamagedSegment` and `TestASegmentOfAnotherHistoryBetweenTwoGapsIsNotIndexed` are expected to fail.

**Cost.** While two neighbours contradict each other, the sound segments between the gaps are not indexed either.
