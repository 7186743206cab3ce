# A segment's file of another history was trusted beyond a gap

**How it showed.** One file from a backup of another history lay beyond the log's end, on one store of three. After all three restarted, they had no quorum. If a `store go-on` met such a file and gave up, the file's undone outcome was served afterwards. So was that of such a file between two damaged segments.

**Cause.** The fix of S20 had a store pledge its last sound file, and the round took that for committed. The chosen stores then waited for a chain that nobody had, and meanwhile indexed the file. The second fix of S10 indexed any file between two gaps that no neighbour contradicted.

**Fix.** A file beyond a gap counts only once its chain of hashes has been followed back to what is known to be committed. A store now also pledges how far its archive has no gap. A restart takes that for committed, and looks at a later file only if the log ends before it. If the chain holds, the log is raised to it, as before. If not, the file is passed over with a warning, and is replaced when the log reaches its number. A round that begins an incarnation follows the chain before it wants the file, and otherwise refuses and names the segment. Nothing between two gaps is indexed any more.

Files that continue the archive's own chain with no gap are still taken for committed. They look just like those of a store whose log has been rolled back, which must be kept.

**Test.** `TestASegmentOfAnotherHistoryBeyondAGapDoesNotStopARestart`, `TestAGoOnThatASegmentOfAnotherHistoryStopsLeavesNoTraceOfIt` and `TestASegmentOfAnotherHistoryBetweenTwoGapsIsNotServed` in `internal/storage/store/builtin/server`. `TestARestartKeepsWhatLiesBeyondADamagedSegment` and the tests of S20 check that nothing of the store's own is given up.

**Cost.** Results between two segments of which no store has a sound copy are unavailable again after the index is rebuilt (S10). If a majority of the logs are rolled back, and a segment beyond their end has no sound copy either, a restart goes on from before that segment, as version 0.1.0 did, where the fix of S20 had waited. That was [S29](S29-a-restart-forgot-a-sound-segment.md), whose fix changed what a restart does with such a file. A round's request and reply each have a new field.
