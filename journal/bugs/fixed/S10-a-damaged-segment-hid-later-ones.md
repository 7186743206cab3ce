# On an only store, one damaged segment hid all later results

**Who found it.** An independent review of 09d26a3.

**How it showed.** Segment 3 of 50 had a flipped bit, and the store was killed and started. The result in segment 50 could not be read.

**Cause.** The index takes segments in order, and stopped at the first that was damaged.

**Fix.** The store follows the chain back from its state's head, and indexes all that it passes before it meets the gap. The archive's head stays before the gap, so no ID is said to be absent.

That leaves out the segments between two damaged ones, to which no chain of hashes leads. A second fix indexed them because they were in their places, at first unless the next one contradicted them, and then unless either neighbour did. Independent reviews broke both forms: a file from a backup of another history was served ([S26](S26-a-file-of-another-history-was-trusted.md)). A wrong answer is worse than none, so that fix was undone.

The third fix goes on along the chain, through the damaged file. That file ends in its own hash, which shows that it is the committed one, and near its start it has its parent's. Damage can't turn either into the hash of another segment. So if both have survived, the segment before it is vouched for as surely as any. If the file is missing, or the damage has hit one of those hashes, the results before it stay unavailable until it is put back. The incarnation that a file names would not do for those: a store whose disk was once rolled back has two histories in one incarnation, and a backup may hold the other. Only a further copy of every hash would, and the index is that copy already.

One more thing is left, and has no safe fix. Nothing new is accepted until the file is put back, because any ID might be in it, and would then get a second outcome. The state has forgotten those IDs, and the index and the file are gone, so the store would see the same whether or not a given ID had been used. To accept it breaks the promise of one outcome in one of those two worlds.

**Test.** `TestADamagedSegmentHidesNoLaterOne`, `TestTwoDamagedSegmentsHideNoneBetweenThem` and `TestADamagedSegmentOfAnotherHistoryVouchesForNothing` in `internal/storage/store/builtin/server`, and `TestWhatWasIndexedBeyondAGapIsUndoneByARewind` in `archive`. `TestAnOnlyStoreAcceptsBesideADamagedSegment` and `TestTwoMissingSegmentsHideNoneBetweenThem` are expected to fail.

**Cost.** None.

**In 0.2.1.** A plain kill took up to 256 segments from the index, so one damaged file among those was enough. An only store now saves its index after each segment, and less often as that grows past 50,000 outcomes.
`TestAnOnlyStoreThatIsKilledAcceptsBesideADamagedSegment` shows it. What is left takes the loss of both a file and its entries in the index.

**Fixed in 0.3.0**, by [one record of a loss](../../one-record-of-a-loss.md). A second copy of each header leads past a missing file, and `store give-up` lets the store accept again. Both tests pass.
