# `store go-on` gave up every result beyond one damaged segment

**How it showed.** One store had segments 1 to 3. Another had 1 to 5, with a flipped bit in segment 2, and had to rebuild its index. The command went on without the third store and exited 0, and the results in segments 4 and 5 read as never accepted, though every segment had a sound copy.

**Cause.** A store pledged only the segments before its first gap. The rest were set aside when it entered the new incarnation.

**Fix.** A store pledges its last sound segment, and the store with the best log fetches the chain to that from whichever stores have it. No incarnation begins while a segment of that chain is nowhere, or while a store can't read a file that may be a later one. The error names the segment or the file.

An independent review broke that fix. Files that had been copied in from a backup of another history were pledged too, though they did not follow the store's head, and the stores never answered after their next restart. Now a store whose next file does not follow its head pledges only its head, and no incarnation begins until that file is moved aside. One such file beyond a gap was still enough to stop a restart. That was S26, which has [its own page](S26-a-file-of-another-history-was-trusted.md).

**Test.** `TestGoingOnKeepsWhatLiesBeyondADamagedSegment`, `TestGoingOnWaitsForADamagedSegmentThatNobodyElseHas`, `TestSegmentsOfAnotherHistoryDoNotStopARestart` and `TestGoingOnDoesNotGiveUpSegmentsThatCannotBeRead` in `internal/storage/store/builtin/server`.

**Cost.** To give up what lies beyond a segment that is lost for good, the operator must move those files aside. A round's reply has a new field.
