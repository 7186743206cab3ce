# `go-on` took one missing marker for the end of the log

**How it showed.** The database was lost, and the bucket had four segments but lacked the second's marker. `go-on` succeeded with one segment. Three results became 404, and one ID got a second outcome.

**Cause.** `go-on` read markers one by one, and stopped at the first that was missing. A gateway's comparison of the database with the bucket looked only at the next marker and the next incarnation, so a gap hid a loss from it too.

**Fix.** Both list the bucket. A missing marker is made again from a later segment, which names its parent. If the last marker is missing, the one segment that follows the head is taken. A missing segment with anything after it is refused. A listing of the markers alone was not enough, since the last marker may be the one that is lost. If several unmarked segments follow the head and none has a child, nothing says which was committed, so `go-on` takes none and warns.

An independent review found that a marker was made again only beyond the database's head. One that was lost before it left that segment's results at 503 for good, and no command mended it. A gateway that misses a marker now makes it from the database's hash, and so does `fsck`. And `go-on` no longer takes an unmarked segment of an earlier incarnation, whose IDs may have been used again.

A second review broke that last rule, since it asked the database for the incarnation. Once that was lost too, `go-on` took a segment that an earlier `go-on` had passed over, and so failed a request whose result had been shown. It also gave up a segment that an earlier one had kept, if that had a rival and no marker. An incarnation's object in the bucket now holds the head at which it began, and `go-on` reads the last.

**Test.** `TestGoOnFindsTheSegmentsWhoseMarkersAreLost`, `TestGoOnRefusesAGapInTheSegments`, `TestGoOnTakesNoneOfSeveralRivals`, `TestGoOnTakesNoRivalThatAnEarlierOnePassedOver`, `TestGoOnKeepsTheSegmentThatTheLastIncarnationBeganAt`, `TestAMissingMarkerHidesNoResult`, `TestAMissingMarkerHidesNoLoss` and `TestAMissingIncarnationHidesNoLaterOne`, in `internal/storage/store/external`.

**Cost.** The bucket's keys must allow listing. A gateway makes four listings, in place of two reads, when it starts and after a failover. An incarnation's object is no longer empty, but for the first.
