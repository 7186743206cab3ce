# UO12. A go-on refused to give up a lost segment

**Found by** an independent test of the operator's tools.

**How it showed.** A segment was damaged on every store. After the guide's steps, `store go-on` said that the cluster had a quorum, and new requests got 503.

**Cause.** The command took a quorum to mean that the cluster worked.

**Fix.** It goes on if every store with a quorum says that its index stops at a segment which no store has.

**Test.** `TestAGoOnGivesUpALostSegmentThatHoldsUpAQuorum`.

**Cost.** None.
