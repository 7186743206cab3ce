# `go-on` did not ask a store that had just started

**Who found it.** A full run of the tests.

**How it showed.** `TestAGoOnThatASegmentOfAnotherHistoryStopsLeavesNoTraceOfIt` failed in one full run of three. The go-on said that no store that answers had a segment, where it should have said that the segment is lost, and what to do.

**Cause.** A store asked for a segment only those peers that had answered its last survey. One that had started since was not asked, though it was taking part in the round.

**Fix.** The store finds out afresh which of the others answer, and asks them all. The first fix asked the others only while those of the last survey left a doubt, and an independent review broke it ([S31](S31-go-on-gave-up-a-file-that-a-store-had.md)).

**Test.** `TestGoingOnAsksAStoreThatHasJustStartedForASegment` in `internal/storage/store/builtin/server`, which failed eight times of eight without the fix.

**Cost.** An attempt that has to look for a file takes up to 2 s longer beside silent stores.
