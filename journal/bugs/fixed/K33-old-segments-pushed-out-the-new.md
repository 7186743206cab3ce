# One tenant's reading of the old log pushed out the segments that all waits need

**How it showed.** An independent review of 09d26a3 found that cea0b0a had deleted `TestAnOldSegmentDoesNotTakeTheRoomOfTheNew` together with the defence that it tested.
Written again for the one cache, the test failed: after one search of the old log, all of the newest 33 segments had to be read from the stores again.

**Cause.** The cache evicts what was least recently used, and a search uses each old segment once.

**Fix.** Each load of a segment counts as a use of the newest 33, as far as they fit in half of the cache. The old defence kept no old segment at all.
We did not restore that, since the same entry now holds the verified batch, and waits that are behind must share their readings.

**Test.** `TestAnOldSegmentDoesNotTakeTheRoomOfTheNew` and `TestTheNewSegmentsLeaveRoomForOldOnes` in `internal/role/gateway/results`.

**Cost.** Up to 33 look-ups for each segment that is read from the stores. Old segments may have only half of the cache, and one tenant can still push out another's old ones.
