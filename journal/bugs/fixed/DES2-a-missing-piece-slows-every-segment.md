# DES2. One job's missing piece slowed every segment

**Found by** a review of the design of 0.3.0.

**How it showed.** While no store had some open job's piece, each segment was announced about 90 ms later.

**Cause.** One loop advanced the archive and fetched what was missing. After a failure it slept 100 ms, whatever was committed.

**Fix.** Blobs and pieces have a loop of their own. A segment is also announced as soon as it is committed, so its readers wait for neither loop.

**Tests.** `TestAMissingPieceHoldsUpNoSegment` and `TestOnlyACommittedSegmentIsServedBeforeTheIndexHasIt`.
