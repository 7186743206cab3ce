# One stalled answer of the bucket stopped a model for good

**How it showed.** One read of a manifest gave half of its body, and the connection stayed open. Every request for that model was refused, while `status` said ready.

**Cause.** Only the wait for an answer's headers had a time limit.

**Fix.** Every call to the bucket ends once no byte has moved for 10 s, in either direction. A slow transfer that keeps moving has no limit but its caller's.

**Test.** `TestATransferThatStallsIsMadeAgain`, in `internal/storage/store/external`.

**Cost.** None.
