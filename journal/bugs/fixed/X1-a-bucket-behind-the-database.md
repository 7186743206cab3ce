# One segment that the bucket had lost stopped the log for good

**How it showed.** The bucket lacked the last segment and its marker, as a replica may. `go-on` succeeded and the cluster said ready, but every later checkpoint and inclusion file was 503.

**Cause.** Every later root needs that segment's entry, which is computed from the segment. `go-on` and the gateways wrote the head's marker without looking for its segment.

**Fix.** A gateway that starts on such a bucket serves nobody and says why, until the segment arrives or `go-on` has taken the database back to the bucket's last segment. No marker is made for a segment that is missing. That first fix left a segment that was lost in the midst of the log. Now the transaction that commits a segment also keeps its hash and the hash of its entry, and gateways compute the tree from those. If a model's card can't be read within 2 s at that moment, only the segment's hash is kept, and the log needs that segment as before.

An independent review broke the first fix's way back. `go-on` went to the last marker and not to the last segment, so it forgot results that the bucket still had. It took a rival in place of a lost segment, and said that it had given up nothing. So did a second `go-on` after one that was cut short. It now follows the database's own hashes, and the state remembers how long the log was until a `go-on` has finished.

**Test.** `TestTheLogGoesOnPastALostSegment`, `TestGoOnGoesBackToABucketThatIsBehind`, `TestGoOnRefusesAMarkedHeadWithNoSegment`, `TestGoOnGoesBackNoFurtherThanItMust`, `TestGoOnTakesNoRivalOfASegmentThatWasShown` and `TestASecondGoOnSaysWhatTheFirstGaveUp`, in `internal/storage/store/external`.

**Cost.** The database has a new table, with a row for each segment, so an older one needs `store migrate`. A segment's tree is computed before it is committed, and by `go-on` and `restore`. A checkpoint needs one more transaction for each new segment. While the last segment is missing, a gateway that starts serves no older result either. `go-on` reads the whole table of outcomes when it goes back.
