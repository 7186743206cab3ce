# `go-on` did not ask a store that had just started

**How it showed.** `TestAGoOnThatASegmentOfAnotherHistoryStopsLeavesNoTraceOfIt` failed in one full run of three. The go-on said that no store that answers had a segment, where it should have said that the segment is lost, and what to do.

**Cause.** A store asked for a segment only those peers that had answered its last survey. One that had started since was not asked, though it was taking part in the round.

**Fix.** If the peers that answered the survey leave a doubt, the others are asked too, for 3 s each. Nobody else has reviewed this fix yet.

**Test.** `TestGoingOnAsksAStoreThatHasJustStartedForASegment` in `internal/store/builtin/server`, which failed eight times of eight without the fix.

**Cost.** An attempt that fails beside silent stores takes up to 3 s longer for each.
