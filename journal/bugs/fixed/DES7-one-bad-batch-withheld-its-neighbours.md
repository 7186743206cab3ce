# DES7. One bad batch withheld its neighbours

**Found by** a review of the design.

**How it showed.** If one batch of a segment did not verify, `POST /v1/receipts` also withheld the later IDs of the segment's sound batches. Each could still be read alone.

**Cause.** So as not to verify a bad seal again for each of its rows, the call reused the first such error for the rest of the segment.

**Fix.** The call remembers each refusal for just what it concerns: a batch, a forged card's version, or a lost segment.

**Test.** `TestAnUnsoundBatchHidesNoOtherOfItsSegment` failed before the fix.
