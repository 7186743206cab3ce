# `store go-on` gave up every result beyond one damaged segment

**How it showed.** One store had segments 1 to 3. Another had 1 to 5, with a flipped bit in segment 2, and had to rebuild its index. The command went on without the third store and exited 0, and the results in segments 4 and 5 read as never accepted, though every segment had a sound copy.

**Cause.** A store pledged only the segments before its first gap. The rest were set aside when it entered the new incarnation.

**Fix.** A store pledges its last sound segment, and the store with the best log fetches the chain to that from whichever stores have it. No incarnation begins while a segment of that chain is nowhere, or while a store can't read a file that may be a later one. The error names the segment or the file.

**Test.** `TestGoingOnKeepsWhatLiesBeyondADamagedSegment`, `TestGoingOnWaitsForADamagedSegmentThatNobodyElseHas` and `TestGoingOnDoesNotGiveUpSegmentsThatCannotBeRead` in `internal/store/builtin/server`.

**Cost.** To give up what lies beyond a segment that is lost for good, the operator must move those files aside. A round's reply has a new field.
