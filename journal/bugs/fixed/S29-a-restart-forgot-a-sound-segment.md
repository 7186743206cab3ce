# A restart forgot a sound segment beyond a lost one, and then overwrote it

**Who found it.** An independent review of the fix of S26.

**How it showed.** Two of three disks were rolled back to segment 2. The third store had lost its log, its index and segment 3, and had a sound segment 4. After a restart the result in segment 4 was absent, and the next segment of that number replaced the file.

**Cause.** Since the fix of [S26](S26-a-file-of-another-history-was-trusted.md), a restart passed over every file that no chain of hashes linked to the log, since it might be of another history. And a segment was put in its place by a rename, whatever was there.

**Fix.** There are two rules.

1. A segment names the incarnation that made it, and that name covers the cluster. A file is put in its place only once it is committed. So a sound file that names the present incarnation was committed in it, whatever lies before it. Each store pledges the last such file beyond a gap, and the chosen stores answer nothing until their log has reached it. `status` names the segment that is missing. They go on by themselves once that is put back on any store. A file that can't be read is waited for too, if it lies beyond the log's end. Files of other incarnations are passed over as before, and no longer hide a store's own.
2. No sound file is overwritten. If a segment's place holds another sound file, or one that can't be read, that is first moved to `set-aside/replaced`.

The store now writes the incarnation into the segment. It had copied the scheduler's, which may be out of date for a moment after a go-on.

A go-on that gives such files up begins by stopping stores that vote, and they could overtake it with a round of their own, which begins no incarnation. So they now convene none for 10 s after a go-on's call.

**Fixes that failed.** The fix of S20 waited for every file beyond a gap, and one stray file could then stop a restart.

**Test.** `TestARestartDoesNotForgetASoundSegmentBeyondALostOne`, `TestARestartDoesNotForgetASegmentThatCannotBeRead` and `TestALaterFileOfAnotherHistoryHidesNoSegmentFromARestart` in `internal/storage/store/builtin/server`. `TestASegmentOfAnotherHistoryBeyondAGapDoesNotStopARestart` checks that the file is kept.

**Cost.** Such a cluster waits for an operator, where it went on. After a go-on that fails, a restart takes up to 10 s longer. A round's request and reply have new fields.
