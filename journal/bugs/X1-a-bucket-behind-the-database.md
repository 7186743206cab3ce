# One segment that the bucket had lost stopped the log for good (partly fixed)

**How it showed.** The bucket lacked the last segment and its marker, as a replica may. `go-on` succeeded and the cluster said ready, but every later checkpoint and inclusion file was 503.

**Cause.** Every later root needs that segment's entry, which is computed from the segment. `go-on` and the gateways wrote the head's marker without looking for its segment.

**Fix.** A gateway that starts on such a bucket serves nobody and says why, until the segment arrives or `go-on` has taken the database back to the bucket's last segment. No marker is made for a segment that is missing. **What is left:** a segment that is lost when later ones exist, or under a gateway that goes on to add them, can still stop the log until it is put back. The fix for that is to keep each segment's entry in the database, which has not been tried.

**Test.** `TestGoOnGoesBackToABucketThatIsBehind` and `TestGoOnRefusesAMarkedHeadWithNoSegment`, in `internal/store/external`. `TestTheLogGoesOnPastALostSegment` shows what is left, and is expected to fail.

**Cost.** While the last segment is missing, a gateway that starts serves no older result either. `go-on` reads the whole table of outcomes when it goes back.
