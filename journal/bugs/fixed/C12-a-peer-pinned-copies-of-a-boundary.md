# C12: a peer could pin copies of a boundary in every honest prover

**How it showed.** An independent review found it by reading. In a test, 16 calls for a boundary of 6 MiB whose replies were not read held 119 MiB. A peer may have 64 calls open.

**Cause.** Each reply was a fresh copy of the boundary, and had no time limit.

**Fix.** A reply is sent from the cache without a copy, and is given up when an honest caller would have stopped waiting. Nothing is kept of a peer that has no call open.

**Test.** `TestAPeerThatDoesNotReadItsBoundariesHoldsNoMemory`, in `internal/role/prover`.

**Cost.** None. The bytes that are sent are the same.
